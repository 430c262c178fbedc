# N2442: after a restart, a shard moved onto five members that all had a hole

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. It was also a lead from reading. The fix of [K21](K21-damaged-everywhere.md) caused it.

**How it showed.** An entry that was damaged everywhere held a move up. After a rolling restart the move ended, and the shard served nobody.

**Cause.** The rule went by the damage that the leader had met, which it keeps only in memory.

**Fix.** A move also waits while a member that is to come in declines the lead, as one does that cannot apply its log. A member with damage also asks the leader for it at every tick, so a new leader soon knows.

**Cost.** A move waits for a new member whose disk is slow, for 30 s after its last fsync of over 2 s.

**Tests.** `no_restart_lets_a_shard_move_…`, in the simulator. The tester's script is left out of CI, since chance decides whether a damaged shard is to move.
