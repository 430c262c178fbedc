# N6008: a guard that stalled for 200 ms at a time let in five workers a second

Status: fixed

**Found by** the tester of storms (a model), who stopped a guard for 200 ms of every 400.

**How it showed.** Its rate fell to the floor within 20 s, while it used 0.06 of a core.

**Cause.** Any lag over 100 ms set the rate below its own mean, and the mean then followed it down. Nothing asked whether the newcomers had caused the lag.

**Fix.** A guard with a line that stands still within half a second of having no lag is keeping up. Its lag then counts as no more than the target, so the rate holds in a stall, and grows between stalls until work really waits.

**Cost.** A guard that suddenly slows down cuts its rate up to half a second later.

**What was guessed wrong.** That any lag could be excused so soon after none. The rate of a steady guard then swung, and an existing test found it wasting 1.6 s of 30.

**What is left.** A guard that runs for under about 150 ms between stalls is never seen without lag. A worker in a long line does not ask its other guard.

**Test.** The door's `a_guard_that_stands_still_half_of_the_time_…`.
