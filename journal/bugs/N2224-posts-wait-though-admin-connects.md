# N2224: posts stay held however often the admin connects

Status: fixed

**Found by** the second tester of the fixes (a model).

**How it shows.** An admin adds somebody who is revoked, or who is offline and once signed a device out. A member who knows of that cannot post.

**Cause.** The fix of N1847 holds the post, and tells no admin. It stays, since waiting is better than a leak.

**Fix.** An admin's device reads a newcomer's lock once the invitation is saved, and seals their leaf anew if they have moved. Reading it before the record would save that second record, but would tie their mailbox to the group with no random gap.
Somebody who is revoked cannot be added, and is left out of a new group. Adding them later, once reinstated, was tried first, and caused [N2500](N2500-refused-addition-undoes-removal.md).

**Cost.** One read for each person who is invited, except colleagues and all but the last 200 of a crowd.

**Left.** An admin from outside the organisation never hears of a revocation, and must be asked to remove that person. The reason that members are given now says that an admin must shut them out.

**Test.** `regressions/groups/posts_wait_for_an_admin_who_connects`, which had been expected to fail, and `shut_out::adding_somebody_who_was_shut_out_…`.
