# An old round trip delayed a change of guard

Status: fixed

**Found by** the tester of links (a model). A follower that had connected over a round trip of 4 s took 9 s to leave a hung guard, a minute after the link had become quick.

**Cause.** The timers used QUIC's smoothed round trip, which an idle link samples every 90 s and moves by an eighth. An hour's freeze of a guard could become a sample too, and an upload then stood still; the simulator showed that once the budget had changed.

**Fix.** The link believes at most twice its last sample, and pings until the two agree. A worker whose round trip is over 800 ms takes a sample with each pulse.

**Cost.** About 150 bytes every 25 s on such a link, and a few dozen pings after a change.

**Tests.** `reaching::stalls::a_round_trip_that_was_long_…` and `reaching::floods::relays_that_are_frozen` in the simulator.
