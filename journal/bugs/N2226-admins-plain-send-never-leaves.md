# N2226: while an admin cannot read, a plain `send` gets no post out

Status: fixed

**Found by** the second tester of the fixes (a model).

**How it shows.** With the read guards down, each post stays queued, even an urgent one.

**Cause.** The fix of N1854 counts its 10 s in memory, and the command ends after 4.

**Fix.** No post waits for the admin's mailbox any more. A colleague's post to a private group waits for the book, and the store notes when that has taken over 2 s. Until the book next answers, the wait is then 2 s, as it always is for an urgent post.
Counting from the post's first link was rejected: a device whose link died at once would post the next day with no read at all.

**Cost.** With the read guards down, the first plain `send` of such a post leaves it queued, and the next command sends it.

**Test.** `regressions/operator/admins_plain_send_never_leaves`.
