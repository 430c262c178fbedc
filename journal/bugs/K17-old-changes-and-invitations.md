# A backup carries out old changes, and only one device repeated an invitation

Status: fixed, but for a limit

**Found by** an earlier issue and the documents' caveats. A restored backup makes the changes that it had queued, if they never took effect and
nothing has overtaken them. If the inviting device was lost, an invitation that expired unread never came again.

**Cause.** A backup cannot tell itself from a device that has been offline, whose changes must be made. Only the inviting device knew where an answer
would lie.

**Fix.** An answer's ID is derived from the inviter's secret, the group and the seat. A device that sees an addition by its owner which it did not make, or one
that is older than the history, probes for the answer a week later, and invites if there is none. **Cost:** answers expire, so a week after a restore an admin's
device sends one notice to each member whom they added long ago, behind all mail.

**Test.** `standing::an_invitation_that_expired_comes_again_though_the_inviting_device_is_lost` in the simulator's tests of groups, seen to fail without the fix.

**The rest.** Every admin of the time now does that, whoever added the person. **Cost:** a newcomer gets one more invitation from each. A home that finds itself in a new file holds
the changes that were waiting, unless the record lists them. So one that was only moved to another disk asks too. `standing::an_invitation_that_expired_comes_again_from_another_admin`,
`standing::a_copy_asks_before_…` and `groups/backup_makes_old_change` show these.

**Left, and why it cannot be fixed.** A disk image, or a backup that is written into the old file, is bit for bit a device that has been offline.

## Asking by age
The image cannot be told from an offline device, but it need not be: both can be asked. An addition, promotion or rename that is over 14 days old is now held. `standing::a_disk_image_does_not_make_…` had been expected to fail.
A removal is not held, since that would leave somebody in while a returning admin has yet to see the question.

The age is by the device's clock. The map's hour was the plan, but a device that has been offline for 15 days would stamp a new change with an old hour, and be asked at once. A wrong clock costs one needless question, or misses one.

What remains is a limit. For a queued removal, the image and the offline device have the same bytes, the same clock and the same record, and the second must make it at once. For a young addition, asking would mean asking about every change that was made offline.
