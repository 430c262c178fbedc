# The monitor lost a directory whose nodes were all replaced

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. Repeating `monitor-key` did not help.

**Cause.** Only `admit` updated a folder's network file.

**Fix.** A monitor's folder notes new directory nodes from the signed map whenever it looks. `monitor-key` writes the file again.

**Second fix.** A monitor that did not look meanwhile stayed blind. Now any folder that reaches no directory node asks six other nodes for their maps, and follows the newest if a new directory node answers.
Nodes give the monitor's key their map, as the directory did already.

**Cost.** One download of the map for each such change, and six every 3 s while no directory node answers. A folder that has missed the replacement of every node in the network still needs `monitor-key` or `network find`.

**Tests.** `regressions/operator/monitor_follows_the_directory` and `idle_monitor_loses_the_directory`, which each failed without its fix.
