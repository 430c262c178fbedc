# N1920: after its relays hang, a follower now and then waits 9 s

Status: partly fixed

**Found by** CI, in `regressions/links/repeated_hangs_deafen_tcp_follower`. It then failed 2 of 96 runs.

**How it showed.** Mail took 9.3 s after a hang's end, where 5 s are promised.

**Cause.** A dial that sat through the hang came up with a round trip of 9.9 s. Its guard then said nothing, and `Link::silent_at` waited one such round trip for the welcome before it doubted the link.
Why the guard said nothing is still unknown. A reading of its greeting, its lobby and its count of stalls found no way to leave an open link unanswered.

**Fix.** The wait for a guard's first word is at most 2 s. The usual inquiry then begins. Other timers still use the false round trip, among them the wait for a standby link's first word in `slot.rs`.

**Cost.** A link whose true round trip is over 2 s is probed once it comes up. The bytes were not measured.

**Tests.** `link::tests::a_handshake_that_sat_through_a_hang_…` in the engine checks the timer, and not the mail's delay. The simulator's 239 tests of workers pass, on their own seeds.

Of 48 runs of the script, 16 at once, 37 passed and none reported a late message. That is too few to show a gain on a fault of one run in 50.
The other 11 ended with "the texts were not saved", all within the same ten seconds, on separate networks. That suggests trouble on the machine, whose disk was nearly full, but it was not traced.
