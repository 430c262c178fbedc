# N3025: `group move-posts` gives a post the new group's timer

Status: open

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A post that was written under a timer of an hour arrived in the new group with none.

**Cause.** The post is queued afresh.

**Why it stays.** No fix was tried in code. A letter has one timer, which is both its own and its conversation's. An admin's moved post would therefore set the new group's timer, and erase other people's later posts. A fix needs a field for a message's own timer.

**Test**, expected to fail: `regressions/known/moved_post_loses_its_timer`.
