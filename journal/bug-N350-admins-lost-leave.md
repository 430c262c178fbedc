# N350: an admin's lost leave stopped everybody's posts

Status: open

**Found by** the tester who tried to break the second set of fixes (a model). The fix for N229 brought it.

**How it shows.** One of two admins leaves, and a restore loses that before any other device has seen it. Everybody then connects. The leaver is
still an admin, and every post is refused "until each of its admins has connected". The leaver's device says that it has left, and `group leave`
and `group join` exit 2 there. Each member must go on with `group join`. In 0.3.0 the leave is lost too, but posts go.

**Cause.** `take_seat` shuts out every device that has left and finds itself an admin, whether or not other admins remain. It then neither leaves
again nor gives its word, and the others wait for that word.

**Test.** `regressions/groups/admins_lost_leave_stops_posts`.

**Why the fix for N229 stays.** That bug let a removed person read and locked the real admin out, which is worse than a wait that `group join` ends. No fix of this one has been tried.
