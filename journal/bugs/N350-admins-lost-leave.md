# N350: an admin's lost leave stopped everybody's posts

Status: fixed

**Found by** the tester who tried to break the second set of fixes (a model). The fix for N229 brought it.

**How it shows.** One of two admins leaves, and a restore loses that before any other device has seen it. Everybody then connects. The leaver is
still an admin, and every post is refused "until each of its admins has connected". The leaver's device says that it has left, and `group leave`
and `group join` exit 2 there. Each member must go on with `group join`. In 0.3.0 the leave is lost too, but posts go.

**Cause.** `take_seat` shuts out every device that has left and finds itself an admin, whether or not other admins remain. It then neither leaves
again nor gives its word, and the others wait for that word.

**Fix.** The device that made the leave keeps that record, and puts it back. If another admin has changed the group meanwhile, it makes its lost
changes again, and then leaves again. The leaver's other devices still stay out, since they may not know all that went before. **Cost:** a leaver's device
keeps two records of the group, and the key that signs the upload of the last.

Narrowing the old rule to a sole admin was not enough: the leaver would then have left without putting back an appointment that only they knew of.

**Test.** `vouching::an_admin_whose_leave_was_lost_is_out_again_and_posts_go` in the simulator's tests of groups, seen to fail without the fix. On real
processes: `groups/admins_lost_leave_stops_posts`.

**Left.** A leave that an earlier release made is not kept. If that device, or the one that made the leave, cannot put it back, the group waits as for
any admin who is gone.
