# A close that a swarm lost was never put back

Status: fixed

**Found by** the tester of groups (a model). One member's device called the group closed, and another posted to it.

**Cause.** A device asked nothing more about a group that it had read out, or was out of.

**Fix.** A new history, or a loss in the worker's own mailbox, has those records fetched again.

**Test.** `losses::a_close_is_put_back_by_a_member_who_had_read_the_group_out` in the simulator's tests of groups, seen to fail without the fix. On
real processes: `groups/lost_close_splits_group`.
