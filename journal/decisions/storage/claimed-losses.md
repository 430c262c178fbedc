# Telling the operator of a loss that nobody can prove

**Problem.** A backup by 0.4.0 has no key for stubs. After a restore from one, senders sent their mail again, but the shard [refused their proofs](unproved-losses.md), and the status said nothing.

| option | verdict |
|---|---|
| Take the stub as proof | Any worker could stop every group in the shard |
| Have the status doubt every upgrade | It would say so on every network, and be ignored |
| A kind of loss in the shard's epochs | Devices that are already out could not read the map |
| A line in the status that changes no verdict and holds nothing up | Chosen |

The leader tells the directory of such a stub, and the roster notes the shard. It counts only where a true stub could fail: the shard's first key was drawn at a cold start, within a message's life, and no loss is known.
So a lying worker can cause one line and one version of the roster for each such shard, for about two weeks, and nothing in a network that began with keys. `new-history` ends it.

**Limits.** If the old backup already has a declared loss, the claim looks like a stub from before that loss, and is not shown. If no sender returns, [nothing can show the restore](../../bugs/K4-whole-restore-unnoticed.md).

**Test.** `regressions/known/restore_from_before_upgrade_is_told` needed a running 0.4.0, and [was deleted](../directory/one-level.md). `a_loss_is_noted_as_claimed_only_…` now starts twice from 0.4.0's stored data, and checks the signed roster. `upgrade::shut_out` reads the status's line, and sees `new-history` end it.
