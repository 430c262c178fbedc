# Posts are sealed to a device that their author knows to be shut out

Status: partly fixed

**Found by** the documents' caveats, and by the tester of groups (a model), who read that an admin's post does not wait for the new key.

**Cause.** Sealing a moved member's leaf anew was a chore that held no post.

**Fix.** For an admin it is now the chore that holds posts, as after a leave. Their posts also wait while the member's lock is being read. **Cost:** a few round trips for an admin's post after each sign-out.
No test isolates that race.

## Other members
A leaf's holder is sealed for admins, so a member could not tell whether the key in force was from before a sign-out.
Waiting for the next key was weighed: a member who hears after the admin has acted would wait for ever.

**Fix.** The record of a group of up to 200 lists the moves that it has followed, in a slot that was unused. 0.5.0 carries that slot over unread, so it is sealed under the record's number, and a stale one does not open.
A member's posts wait while they know of a later move, or while the record lists somebody whom they know to be revoked. It is the same wait as after a bare leave note.

**Cost.** After a sign-out or a revocation, those who know cannot post until an admin connects, or they run `group join`. That includes whoever signed out. An admin from outside the organisation never hears of a revocation, and must be asked.
Each record has one more slot: 17 bytes, and up to 18 for each member who has moved.

**Tests.** `shut_out::the_posts_of_a_member_who_knows_…` and `they_also_go_after_…`. `groups/knowing_member_posts_to_thief` had been expected to fail.

## Members who had not heard
They still posted under the old key, as did all members of a group of over 200. The sign-out note and the read of the book, both from [N1854](bug-N1854-admin-who-only-posts.md), hold their posts too. That entry has the costs and the limits.
A member of a large group tests each revoked address against the roll.

**Test.** `shut_out::a_member_who_has_not_heard_…`, whose first case had been expected to fail.

## Left
A post still reaches somebody who is revoked in two cases. Each has a test in `shut_out` that is expected to fail.
- The book is silent for 10 s, or for 2 s if it was already late or the post is urgent: `open_n1847_no_post_reaches_the_revoked_while_the_book_is_silent`.
- Its author is outside the organisation, and so cannot read the book: `open_n1847_no_post_of_an_outsider_reaches_the_revoked`.
