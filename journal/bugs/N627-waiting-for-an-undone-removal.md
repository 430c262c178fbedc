# A member's posts waited for a lost removal that had been taken back

Status: fixed

**Found by** the tester of groups (a model). The member had seen a removal, and not that the person was added again. Both were lost, another admin forked the
record, and the member's posts waited until they ran `group join`.

**Cause.** For the admin who knew of both, the two cancelled out, so nothing in the fork told the member.

**Fix.** That admin gives the person a new seat, which members take for an addition on purpose. Ending the wait at the admins' mark, as the tester suggested,
would also have ended it for a removal that only the member still knows of.

**Test.** `vouching::a_member_does_not_wait_for_a_lost_removal_that_had_been_taken_back` in the simulator's tests of groups, seen to fail without the fix.
On real processes: `groups/member_waits_for_undone_removal`.
