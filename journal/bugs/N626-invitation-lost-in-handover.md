# After a restore, a member whose inviter had left was not invited again

Status: fixed

**Found by** the tester of groups (a model). An admin added somebody and left, and a restore took the invitation. The heir connected first. The newcomer was
listed, and had no group.

**Cause.** An admin's device invited everybody once in an era, by the record that it then had. The leaver put the later records back afterwards.

**Fix.** Until the record is marked, an admin's device also invites whoever the records that it takes have seated. Somebody who is added in that time may get
an invitation from each admin.

**Test.** `vouching::somebody_whose_addition_a_former_admin_puts_back_is_invited_again` in the simulator's tests of groups, seen to fail without the fix.
On real processes: `groups/invitation_lost_in_handover`.
