# An idle follower spends more on a link with a long round trip

Status: open

**Found by** the tester who tried to break the links' fixes (a model).

**How it showed.** With a round trip of a second, an idle follower spends 45 kB an hour. The target is 40, and 0.3.0 spent 33.

**Cause.** While the round trip is over 800 ms, a worker measures it every 25 s, so that an old figure does not delay a change of guard.

**What a fix needs.** A cheaper sample. Measuring less often would bring that delay back for up to 90 s after a long spell of congestion, so it was not done.

**Test.** `links/long_round_trip_costs_when_idle`, expected to fail.
