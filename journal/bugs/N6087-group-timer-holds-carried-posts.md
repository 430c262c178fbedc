# N6087: an admin in camp who set a group's timer could post nothing there

Status: fixed

**Found by** the tester of the courier (a model).

**How it showed.** Every post and roll call after `timer` stayed `queued` for the whole shutdown, and `pack` said that they waited for a later file.

**Cause.** Posts waited until the timer was in the group's record, and no file takes that write.

**Fix.** `Outgoing::way_by` is the one judge of whether mail may leave, and it makes posts wait for a queued timer only on a link. A carried post brings its timer itself. Posts that do need a link, as after a removal, are counted apart, and `pack`, `open`, `status` and `outbox` say so.

**Cost.** Until a link returns, other members' posts may lack the new timer.

**What was guessed wrong.** We expected the post to go in the first file. Any queued change puts the record in doubt, and a doubt does not say what raised it, so the post still waits one trip for the record.

**Test.** `courier::leaving::posts_do_not_wait_for_a_timer_…` and `a_post_behind_a_removal_stays_and_is_said_to_need_a_link`.
