# A backup carries out old changes, and only one device repeats an invitation

Status: open

**Found by** an earlier issue and the documents' caveats. A restored backup makes the changes that it had queued, if they never took effect and
nothing has overtaken them. If the inviting device is lost, an invitation that expires unread never comes again.

**Cause.** A backup cannot tell itself from a device that has been offline, whose changes must be made. Only the inviting device knows where an answer
would lie.

**What was weighed.** Holding changes past some age would have a device's clock decide, and is a guess either way. Other admins could repeat
invitations if the answer's place were derived from the record, but every admin's device would then probe for every member. Neither was built. Two
neighbouring cases are mended: adding somebody whom another admin has added invites them, and admins invite everybody after a loss.

**Test.** `standing::open_k17_an_invitation_that_expired_comes_again_though_the_inviting_device_is_lost` in the simulator's tests of groups, which is expected
to fail.
