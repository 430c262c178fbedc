# One used `--id` made `move-posts` move nothing

Status: fixed

**Found by** the tester of the fixes to groups (a model). The ID stood for another post in the second group, and the command exited 2.

**Cause.** A moved post had just been made to keep its ID.

**Fix.** Such a post is moved without one.

**Test.** `names::a_post_whose_label_is_taken_in_the_other_group_is_moved_without_it` in the simulator's tests of groups, seen to fail without the
fix. On real processes: `groups/used_id_blocks_move_posts`.
