# A change that was still queued could not be asked for again

Status: fixed

**Found by** the tester of clients (a model). `group remove --wait` exited 4 offline. Run again with a link, it exited 2 with "that person is not in
the group", and they read on. A repeated `move-posts --wait` exited 0 with the posts unsaved.

**Cause.** Commands were checked against the group as it would be once the queue had run, and `move-posts` waited only for what it had just moved.

**Fix.** A removal, demotion, leave or confirmation that already waits is not queued twice, and the command waits for it. With nothing left to move,
`move-posts` waits for the second group's posts.

**Test.** `standing::a_change_that_waits_can_be_asked_for_again_and_is_made_once` in the simulator's tests of groups, seen to fail without the fix. On
real processes: `device/repeated_removal_says_not_in_group` and `device/repeated_move_posts_says_done`.
