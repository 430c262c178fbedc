# An admin whose leave waited held everybody's posts

Status: fixed

**Found by** the tester of the fixes to groups (a model). After a loss their leave waited for their post, which waited for their word, which only a
member gave.

**Cause.** The fix for a lost removal left out admins who were leaving.

**Fix.** They vouch too, and may run `group join`.

**Test.** `losses::an_admin_whose_leave_waits_behind_a_post_vouches_too` in the simulator's tests of groups, seen to fail without the fix. On real
processes: `groups/leaving_admin_holds_all_posts`.
