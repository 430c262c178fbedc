# A founder who had left took the group back after a loss

Status: fixed

**Found by** the tester of the fixes to groups (a model). The swarm went back to before a handover. The founder's plain `sync` made them admin again
and vouched, so a removed person read on, and the heir was shut out.

**Cause.** The fix for a lost close has a device that is out fetch the record after a loss. It then acted as the admin that the old record said it
was.

**Fix.** A device that knows that its owner left as an admin, or was removed and would be the only admin, stays out and makes no record. If nobody can
put the handover back, members' posts wait for `group join`.

**Test.** `losses::an_admin_who_knows_that_they_are_out_does_not_take_the_group_back` in the simulator's tests of groups, seen to fail without the
fix. On real processes: `groups/departed_founder_vouches_alone`.

**A second cause.** An admin who was appointed only in the lost records was not waited for, since the admin who had appointed them threw the record
away on leaving or being removed. A device now keeps the last record that it could open, and puts it back, unless the swarm has lost its owner's seat too.
Each record is made by an admin of the one before, so the wait now reaches every admin in turn. That costs the room of one record for each past group.
`vouching::an_admin_who_is_out_puts_back_the_appointment_that_only_they_knew_of` was seen to fail without it.
