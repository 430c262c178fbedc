# A moved post loses an `--id` of over 128 bytes

Status: open

**Found by** the tester of the fixes to groups (a model). Sent again under that ID, the post is shown twice.

**Cause.** Only a hash of so long a label is kept with the post, and its ID in the second group is made from the whole label. No fix was tried.

**Test.** `groups/moved_post_loses_long_id`, which is expected to fail.
