# `status --wait` was refused if it began before the restored nodes

Status: fixed

**Found by** the tester who tried to break the operator's fixes (a model). After a restore from before `replace-key` it exited 3, and did not advise `new-history`.

**Cause.** The earlier keys were tried once, while no node ran.

**Fix.** They are tried again if the present key is refused. **Cost.** None.

**Test.** `regressions/operator/waiting_status_misses_earlier_key`, which failed without the fix.
