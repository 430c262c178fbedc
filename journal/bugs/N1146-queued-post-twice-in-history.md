# N1146: a queued post that another device sends by its printed ID is twice in the first one's history

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** One device queued a post. Another sent it under the ID that the first had printed. Members saw it once, and the first device's `history` twice.

**Cause.** N938's fix hides the other device's copy only if this one's may have been stored. This one is sent afterwards.

**Fix.** When the other device's copy is read, the queued post counts as saved and leaves the outbox. Hiding the copy alone would have let the worker cancel a post that every member has.

**Cost.** None.

**Test.** `regressions/groups/queued_post_twice_in_history`.
