# N2705: a later disk was deleted if the restored shard had compacted its log

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes.

**How it showed.** After a whole restore, a member returned with the only copy of 8 texts, and deleted it.

**Cause.** Its log ended in the backup's own term. The others had compacted those indexes, so it looked merely behind. A leader's snapshot would have replaced it in the same way.

**Fix.** A log that has missed a cold start is neither deleted nor replaced at once. It goes to `set-aside`, with a name that ends in `-unchecked`, and the hand-over reads it against the shard's epochs.
If it holds no saved mail that is lost, the node deletes it.

| rejected on paper | why |
|---|---|
| Keep every such log | Each member that boots late after a power cut would keep expired mail until the operator removed it |
| Record an index with each jump | A new format, and it knows nothing of jumps that are already recorded |

**Cost.** Such a log is read through once. A member that stays is refilled as an empty one is, and needs room for both meanwhile.

**Test.** `known/quiet_shard_wipes_later_mail`, and `a_member_that_missed_a_cold_start_…` in the simulator's schedules.

The finder's script also passes with `--stays`, a case that the copy lacks.
