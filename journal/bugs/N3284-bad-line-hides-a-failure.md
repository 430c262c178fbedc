# N3284: a batch's bad line hid a message that had failed

Status: fixed

**Found by** a reader of [N1831](N1831-exit-codes-after-partial-work.md)'s fix (a model), in the code. A developer (a model) showed it on real processes.

**How it showed.** A batch had a bad line, and a message whose `id` another device had used for other words. It exited with 7, and said that every other line was queued. That message would never be sent.

**Cause.** Bad lines were looked at first. 0.5.0 did the same with its code 2.

**Fix.** A failure comes first, with code 1, and the error counts the bad lines too. Python then raises `Failed`, with the batch. That costs nothing.

**The same mistake.** `sync` took any error for "no" when it asked whether a name's move was unsaved. It now does so only if the home's owner is too old to know the question. That was not reproduced and has no test: the same sync has just read the same rows.

**Test.** `a_bad_line_hides_no_message_that_has_failed`, seen to fail.
