# N990: a log that was taken back and set aside again was not taken back a second time

Status: fixed

**Found by** the simulator, at seed 413454.

**How it showed.** A survivor restarted in the refill after `accept-loss`, took its old log back, and set it aside 50 ms later on hearing the founder. The founder's disk was then lost.
The survivor reported no copy, and the next `accept-loss` began the shard empty.

**Cause.** A node looks in `set-aside` once for each vacancy, and ended a vacancy only if it saw a running copy at a tick of 250 ms.

**Fix.** Starting any copy ends the vacancy. It costs nothing.

**Test.** `a_log_that_is_set_aside_just_after_it_was_taken_back_…`, in `swarmpost-replica`.
