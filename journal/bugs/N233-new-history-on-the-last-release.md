# `new-history` and `admit` failed on a directory restored to 0.3.0

Status: fixed

**Found by** the tester who tried to break the operator's fixes (a model). If any host had joined after the backup, both were refused, and a revoked pass stayed in force.

**Cause.** Both began with `Exclude` (N55), which 0.3.0 cannot read.

**Fix.** They go on without it. `admit` then checks keys, roles and duties against the folder's maps itself. The folder keeps those until a later directory has taken them.

**Cost.** Until then, a forgotten relay host needs its `--duty` given, and nodes must be admitted from that folder.

**Test.** `regressions/operator/new_history_fails_on_last_release`, which needs a build of 0.3.0. No test reaches the refusals that `admit` makes itself.
