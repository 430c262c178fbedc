# N2310: a post's wait for the book runs out while its program is frozen

Status: partly fixed

**Found by** `groups/retried_post_skips_the_book`, on a busy machine.

**How it showed.** A program was frozen in an outage, and woke after a revocation. Its post reached the revoked member in 6 runs of 6, at a load average of about 50.

**Cause.** The post was [waiting for the book](bug-N1854-admin-who-only-posts.md) when the program froze. The freeze counted as the book's silence, so the post went on waking.

**Fix.** A wait that is overrun by more than 1 s begins again, and the book is asked for again. That happens once per try, so that a machine which always lags still posts. The script then passed 6 runs of 6 at the same load.

**Cost.** After a sleep or a jump of the clock, a post can wait 10 s more, or 2 s if it is urgent.

**Left.** These follow from the code, and were not seen in a run.
- A freeze that ends just before the wait does, or up to 1 s after, still counts as silence. So does a second freeze. The fix to try is a tick during the wait, with a renewal after any gap between ticks.
- If the book was late before the freeze, a wait that begins after it lasts only 2 s.

**Test.** The same script, unchanged. It can meet what is left, so it is expected to fail sometimes. No other test covers the fix.
