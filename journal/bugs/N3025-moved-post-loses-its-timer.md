# N3025: `group move-posts` gives a post the new group's timer

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A post that was written under a timer of an hour arrived in the new group with none.

**Cause.** The post is queued afresh.

**Fix.** A moved post keeps its timer, unless the new group's is shorter. A letter has one timer, which is also its conversation's, so an admin's moved post would have set the new group's timer and erased other people's later posts.
This entry first said that a fix needs a new field. It does not: every release gives a message the timer that it brings, and lets no conversation take one that is dated too far ahead. So a moved post's timer has the last possible date.

**Cost.** Five more bytes in that letter, which then tells nobody of the new group's timer. The next post does. A post that had no timer still gets the new group's, as any post that is written there.

**Tests.** `known/moved_post_loses_its_timer`, and `groups/moved_posts_timer_stays_its_own`, which has a reader on 0.5.0. Both were wrong without the fix.
