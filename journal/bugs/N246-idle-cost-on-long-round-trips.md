# An idle follower spent more on a link with a long round trip

Status: fixed

**Found by** the tester who tried to break the links' fixes (a model).

**How it showed.** With a round trip of a second, an idle follower spent 45 kB an hour. The target is 40, and 0.3.0 spent 33.

**Cause.** While the round trip is over 800 ms, a worker measured it every 25 s, so that an old figure does not delay a change of guard. That ping went beside its pulse,
and the answer came just after one of the guard's.

**Fix.** The ping takes the place of the worker's pulse. It goes every 23.75 s, so that its acknowledgment takes the place of the guard's sixth. An hour now costs 39 kB.
Measuring less often would have brought the delay back, and was not done.

**Tests.** `reaching::stalls::an_idle_follower_spends_under_40_kb_…` in the simulator, which counts 45 kB without the fix. It [replaces a script](../decisions/testing/fewer-slow-scripts.md) that had five bytes to spare.
