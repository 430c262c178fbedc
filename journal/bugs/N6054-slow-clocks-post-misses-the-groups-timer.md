# N6054: with a slow clock, a post escaped its group's timer

Status: open

**Found by** the tester of orders (a model).

**How it showed.** A member whose clock was an hour slow posted before fetching a new timer. The post never disappeared.

**Cause.** The member's time of writing was compared with the admin's time of setting.

**Tried.** [A patch](../experiments/timer-for-every-waiting-post.patch) gave the timer to every post that waits. That ends the bug, but a post that was written before the timer was set then disappears too. The manual says that it stays, and a test of groups holds that, so the patch was left out.

**Left to try.** Ask for the network's time with the record, as a read of the worker's list does, and correct the post's time of writing by it.

**Test.** `staff::unaware::open_n6054_…`, which is expected to fail.
