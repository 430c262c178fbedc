# N2224: posts stay held however often the admin connects

Status: open

**Found by** the second tester of the fixes (a model).

**How it shows.** An admin adds somebody who is revoked, or who is offline and once signed a device out. A member who knows of that cannot post.

**Cause.** The fix of N1847 holds the post, and tells no admin. It stays, since waiting is better than a leak.

**A fix to try.** Have an admin read each newcomer's lock.

**Test.** `regressions/groups/posts_wait_for_an_admin_who_connects`, expected to fail.
