# `new-history` left a monitor's key that 0.3.0 had made and replaced

Status: fixed

**Found by** the tester who tried to break the operator's fixes (a model). Of three keys in turn, the first worked again after a restore.

**Cause.** `new-history` replaced only a key that the folder had listed, and 0.3.0 lists none.

**Fix.** `monitor-key` notes the map. A key that is not listed is replaced if a kept map with the present one is later than the change that set it, by the network's log.

**Cost.** None. If 0.3.0 made the present key too, the folder does not know it, and `monitor-key` must be run again.

**Tests.** `a_new_history_replaces_a_monitors_key_that_the_folder_never_listed`, in the operator's tests, and `regressions/operator/monitor_key_of_last_release_returns`.
