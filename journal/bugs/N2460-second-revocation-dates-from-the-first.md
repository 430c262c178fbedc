# N2460: a second revocation by a slow clock dated from the first

Status: fixed

**Found by** the seeded test of boards, in the simulator (seed 30).

**How it showed.** Somebody was revoked, reinstated, and revoked again by a registrar whose clock was then behind the first revocation. Their mail and answers from in between counted as a revoked person's.

**Cause.** A ruling's serial is the time, or one more than the last. The registrar asked the swarm to date a ruling only if the serial matched its own clock. Otherwise the swarm took the serial for the time.

**Fix.** The swarm also dates a ruling whose serial is ahead of the registrar's clock, while that device's order is still under way. One that is only put back after a loss keeps its claimed date.

**Cost.** If such an order waits offline, it counts from when it reaches the swarm.

**Test.** `a_second_revocation_by_a_slow_clock_does_not_date_from_the_first`, in the simulator's `staff` tests.
