# A backup carries out old changes, and only one device repeated an invitation

Status: partly fixed

**Found by** an earlier issue and the documents' caveats. A restored backup makes the changes that it had queued, if they never took effect and
nothing has overtaken them. If the inviting device was lost, an invitation that expired unread never came again.

**Cause.** A backup cannot tell itself from a device that has been offline, whose changes must be made. Only the inviting device knew where an answer
would lie.

**Fix.** An answer's ID is derived from the inviter's secret, the group and the seat. A device that sees an addition by its owner which it did not make, or one
that is older than the history, probes for the answer a week later, and invites if there is none. **Cost:** answers expire, so a week after a restore an admin's
device sends one notice to each member whom they added long ago, behind all mail.

**Test.** `standing::an_invitation_that_expired_comes_again_though_the_inviting_device_is_lost` in the simulator's tests of groups, seen to fail without the fix.

**Left.** Other admins do not repeat the invitations of one who never returns. A backup still makes its changes: holding those past some age would have a device's
clock decide, and is a guess either way. That was not built. `standing::open_k17_…` shows it, and is expected to fail.
