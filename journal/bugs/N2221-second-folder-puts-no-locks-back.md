# N2221: `new-history` put no sign-out back if another folder ran it first

Status: fixed

**Found by** the second tester of the fixes (a model).

**How it showed.** The folder that saw the sign-out was told that nothing needed doing, and the signed-out device read on.

**Cause.** `begin_history` returned before `put_back`. Shards asked for deposits only when a history began, and one without a lock never asked again.

**Fix.** Both commands now give the directory what it lacks, so a mere `network status` after a restore shuts the device out again. The directory tells the shard, and every leader asks when its term begins.
If the status cannot finish that, it is Degraded.

Giving everything at every status was rejected on paper. A folder cannot tell an outdated deposit from a lost one, so each status would rewrite every shard's file twice. It compares only shards that have changed, or all once it has seen a restore.

**Cost.** Each leader asks each directory node once an hour, even with no lock. A shard's outdated deposits go back and are dropped again once after each change.

**Tests.** `regressions/operator/new_history_skips_the_sign_outs`, and `a_shard_takes_deposits_that_come_late_…` in the simulator's staff tests.
