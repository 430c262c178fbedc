# N6054: with a slow clock, a post escaped its group's timer

Status: fixed

**Found by** the tester of orders (a model).

**How it showed.** A member whose clock was an hour slow posted before fetching a new timer. The post never disappeared.

**Cause.** The member's time of writing was compared with the admin's time of setting.

**Fix.** Every post that waits gets the timer. Only the device that set it compares times, which are both its own.

**Cost.** A member's post that was written before the timer was set, and saved after, now disappears too.

**Test.** `staff::unaware::a_post_by_a_slow_clock_…`, which failed without the fix.
