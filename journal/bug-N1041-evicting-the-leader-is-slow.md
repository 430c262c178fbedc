# N1041: evicting the directory's leader takes 12 s

Status: open

**Found by** a tester (a model), who was asked to break the fixes to swarms.

**How it showed.** It took 12 s in three runs of three, and 0.3 s at f7eec8b. With `--timeout 10s` it exited 4, and the node stayed.

**Cause.** K38's fix. By reading, `has_listened` waits its 11 s for the node that is no longer heard. No fix has been tried.

**Test.** `regressions/operator/evict_leader`.
