# N6366: a clock that stayed slow hid an expiry

Status: partly fixed, and never released

**Found by** the tester of fixes (a model).

**How it showed.** With a clock an hour slow and no other mail, an expired message said "saved".

**Cause.** The fix of [N6072](N6072-expiry-is-dated-by-the-device.md) compared the swarm's date with that clock.

**Fix.** While the clock is still behind the last date that a swarm gave, it counts the time that has passed since then.

**What is left.** Once the clock has passed that date, it cannot be told from one that was put right. Expiry then shows late by the clock's error, unless other mail comes or goes. The time in each fetch's last page would end that.

**Test.** `revising::a_clock_that_stays_slow_…`.
