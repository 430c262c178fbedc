# A founder who had left took the group back after a loss

Status: partly fixed

**Found by** the tester of the fixes to groups (a model). The swarm went back to before a handover. The founder's plain `sync` made them admin again
and vouched, so a removed person read on, and the heir was shut out.

**Cause.** The fix for a lost close has a device that is out fetch the record after a loss. It then acted as the admin that the old record said it
was.

**Fix.** A device that knows that its owner left as an admin, or was removed and would be the only admin, stays out and makes no record. If nobody can
put the handover back, members' posts wait for `group join`.

**Test.** `losses::an_admin_who_knows_that_they_are_out_does_not_take_the_group_back` in the simulator's tests of groups, seen to fail without the
fix. On real processes: `groups/departed_founder_vouches_alone`.

**Left.** An admin who was only appointed in the lost records is not waited for. So the earlier admins can still vouch alone if their devices never
saw that appointment, or if one was removed and the others did not know.
