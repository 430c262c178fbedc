# `move-posts` dropped a post's `--id`

Status: fixed

**Found by** the tester of clients (a model). A post that was moved, and then sent again under its ID, was shown twice.

**Cause.** The moved post was queued under a random ID.

**Fix.** It is queued under the ID that its label has in the second group.

**Test.** `names::a_post_that_is_moved_keeps_its_label`, which was written with the fix. The script `groups/moved_post_loses_its_id` fails without it.
