# N1270: mail that `fetch` had printed was new to a library program

Status: fixed by [the feed](../decisions/device/feed.md), which removed the cost below

**Found by** the clumsy worker, with seed 1207.

**How it showed.** `fetch` printed 12 messages on a full disk. A library program on that home then took them again as new. A `fetch` that was killed in a batch left the same, and `status` counted them as new.

**Cause.** Their marks were only in `printing.lock`, which only the next `fetch` read.

**Fix.** Opening a client puts those marks in the store.

**Cost.** Opening reads one more small file. A program that was open already, or opens while the disk is still full, learns of the marks only when another opens or fetches.

**Test.** `regressions/device/killed_fetch_leaves_mail_new`.
