# N2310: a post's wait for the book runs out while its program is frozen

Status: fixed

**Found by** `groups/retried_post_skips_the_book`, on a busy machine.

**How it showed.** A program was frozen in an outage, and woke after a revocation. Its post reached the revoked member in 6 runs of 6, at a load average of about 50.

**Cause.** The post was [waiting for the book](N1854-admin-who-only-posts.md) when the program froze. The freeze counted as the book's silence, so the post went on waking.

**What failed.** The first fix began a wait again, once, if it was overrun by more than 1 s. A freeze that ended near the limit still counted as silence, and so did a second one.

**Fix.** Silence [no longer frees a plain post](N1847-posts-sealed-to-shut-out-device.md#a-silent-book). A wait looks at both clocks twice a second, and after a gap of 1.5 s it asks again, since an answer from before the gap is old. That also restarts an urgent post's wait.
The gap that is allowed doubles each time, so that a machine which always lags still posts. A try after a probe, and an onion's spare route, used to skip the wait, and no longer do.

**Cost.** Two wake-ups a second while a post waits, and one more read after a sleep.

**Limit.** A post that was written before a revocation can still arrive just after it, if it is frozen between its last check and the socket. A slow link does the same. One that is written afterwards always has a later read.

**Tests.** The same script, unchanged, and no longer expected to fail. `silence::a_sleep_is_no_silence_…` failed without the fix. `silence::an_answer_from_before_a_sleep_…` passed before it too, for a reason that was not traced.
