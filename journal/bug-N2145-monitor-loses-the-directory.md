# The monitor lost a directory whose nodes were all replaced

Status: partly fixed

**Found** by the tester of the operator's tools (a model), on real processes. Repeating `monitor-key` did not help.

**Cause.** Only `admit` updated a folder's network file.

**Fix.** A monitor's folder notes new directory nodes from the signed map whenever it looks. `monitor-key` writes the file again.

**Left.** A monitor that does not look between the admission and the last retirement still needs `monitor-key` again. It looks every 5 s, and the tester's script was quicker than that. With 8 s between the steps it followed.

**Cost.** One download of the map for each such change.

**Test.** `regressions/operator/monitor_follows_the_directory`, which failed without the fix. `idle_monitor_loses_the_directory` is expected to fail.
