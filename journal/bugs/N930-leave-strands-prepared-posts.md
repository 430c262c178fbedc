# N930: leaving on the page stranded the posts that were being prepared

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** A photo and the text behind it turned "Not sent", in a group that could no longer be posted to.

**Cause.** The commands queue such posts first, and the page did not.

**Fix.** It does, before a leave, a close, stepping down or a move of posts. That action waits for them. A removal did too at first (N1140).

**Tests.** `browser/troubles.test.js`, and `regressions/device/leave_strands_prepared_posts`.
