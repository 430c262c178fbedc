# The monitor lost a directory whose nodes were all replaced

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. Repeating `monitor-key` did not help.

**Cause.** Only `admit` updated a folder's network file.

**Fix.** A monitor's folder notes new directory nodes from the signed map whenever it looks. `monitor-key` writes the file again.

**Cost.** One download of the map for each such change.

**Test.** `regressions/operator/monitor_follows_the_directory`.
