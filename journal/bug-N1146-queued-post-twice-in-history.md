# N1146: a queued post that another device sends by its printed ID is twice in the first one's history

Status: open

**Found by** the tester of the clients (a model).

**How it showed.** One device queued a post. Another sent it under the ID that the first had printed. Members saw it once, and the first device's `history` twice.

**Cause.** N938's fix hides the other device's copy only if this one's may have been stored. This one is sent afterwards.

**Why it is open.** It was found too late for a fix, and none was tried. Hiding the copy alone would leave `history` with a cancelled post that every member has, if the worker then cancels theirs.

**Test.** `regressions/groups/queued_post_twice_in_history` is expected to fail.
