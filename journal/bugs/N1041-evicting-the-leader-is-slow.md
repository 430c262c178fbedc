# N1041: evicting the directory's leader takes 12 s

Status: fixed

**Found by** a tester (a model), who was asked to break the fixes to swarms.

**How it showed.** It took 12 s in three runs of three, and 0.3 s at f7eec8b. With `--timeout 10s` it exited 4, and the node stayed.

**Cause.** K38's fix. The new leader waited its 11 s for a report from the very node that it had been told not to hear.

**Fix.** It waits for no node that it shuns. The eviction took 1.4 s.

**Cost.** If some other node is off, the new leader still waits 11 s for that one, as after any election. It must know which nodes run before it says that all have the eviction.

**Tests.** `a_new_leader_does_not_wait_…`, in the simulator's schedules, and `regressions/operator/evict_leader`.
