# A removed member was not told of the posts that they missed

Status: fixed

**Found by** an earlier issue and the documents' caveats. A post that was saved before a removal never reached that member, who was told only that
they were removed.

**Cause.** A removed key fetches nothing, as is promised, and the device said nothing of what that cost.

**Fix.** The event says that unfetched posts are missed, and the command line prints it as a `loss`. It cannot say how many, since the swarm tells a
removed key nothing.

**Test.** `standing::a_removed_member_is_told_that_they_may_have_missed_posts`, which was written with the fix. The script
`known/k10_removed_member_loses_posts` fails without it.

**Later.** A revocation or a sign-out also puts a device out of its groups, and it told of a loss for each. The commands now leave that to the error with which they end.
A group's swarm may answer before the mailbox's, so a removal has the lock read, and a follower waits for that before it speaks. The script is `groups/shut_out_device_cries_loss`.
