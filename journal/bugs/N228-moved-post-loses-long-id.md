# A moved post loses an `--id` of over 128 bytes

Status: fixed

**Found by** the tester of the fixes to groups (a model). Sent again under that ID, the post is shown twice.

**Cause.** Only a hash of so long a label is kept with the post, and its ID in the second group is made from the whole label.

**Fix.** A long label that is new to a conversation takes the ID of a post that went there under its hash. Another of the worker's devices finds that once it has
fetched the post. It costs two look-ups for a long label.

**Test.** `names::a_moved_post_is_known_by_a_label_that_is_too_long_to_travel` in the simulator's tests of groups. On real processes: `groups/moved_post_loses_long_id`.
