# N1920: after its relays hang, a follower now and then waits 9 s

Status: fixed

**Found by** CI, in `regressions/links/repeated_hangs_deafen_tcp_follower`. It then failed 2 of 96 runs.

**How it showed.** Mail took 9.3 s after a hang's end, where 5 s are promised. A link had come up, and its guard said nothing.

**Cause.** Three things met.

1. Two TCP links that die alike in mid-transfer are taken for a network that cuts flows, and two hangs look like that. A read link may then write only 1,500 bytes on each connection.
2. A follower of several groups has more than that to say at once. If its requests were queued before its hello had left, its first write ended with `Next`. The guard followed at once, before it had written any data, so its welcome
   waited for the second connection. The worker dials that only after the guard's first data. Each end waited for the other.
3. The handshake had sat through the hang, and gave a round trip of 9.9 s. The worker waited that long before it doubted the link.

**Fix.** Neither end leaves the first connection until the guard has spoken on it. In the unit test either end's rule alone ends the deadlock, so it should be gone beside 0.5.0 too.

The false round trip no longer sets the pace:

- A TCP link whose handshake took over 1 s pings with its hello. QUIC and WebTransport already measured again.
- The wait for a guard's first word is at most 2 s, and then the usual inquiry begins.
- A standby link's first word is awaited by the lesser of the last two handshakes.
- The remembered round trip gives way to that of a link which is being heard, if that is over 2 s shorter.

**Wrong guesses.** That the guard's greeting, lobby or count of stalls lost the link; that the script's proxy mixed up reused handles; that QUIC paced the hello by the false round trip.
The first attempt only bounded the wait. Followers without groups never showed the fault: of 3,365 traced links, the 31 that were never spoken to had each lost to another link of the same worker.

**Measured** on real processes, with 24 followers of eight groups on each of eight networks, three in four behind a proxy, through 14 hangs of 9 to 12 s:

| | waits | over 3 s | over 5 s | worst |
|---|---|---|---|---|
| with only the bound of 2 s | 2,688 | 84 | 3 | 6.8 s |
| with the fix | 2,688 | 4 | 0 | 3.1 s |

The script itself then passed 187 runs of 187, 30 at once, at load averages of up to 330. A later series had [five runs with no verdict](../checks/leads-after-0.5.0.md), and then 202 passes in a row.

**Cost.** One ping on a slow TCP link. A link whose true round trip is over 2 s is probed once it comes up. Where it is over 3.5 s, a new follower may give up its first link and dial again.

**Left.** Hangs still pass for a cap on flows, which costs handshakes for ten minutes. A spare connection that reaches a guard before it has welcomed the link is refused, and the worker then dials afresh.

**Tests.** `chain::tests::a_worker_may_fill_its_first_connection_…` and `tcp::tests::a_handshake_that_sat_through_a_hang_…` in the link's crate, `link::tests::a_handshake_that_sat_through_a_hang_…` in the engine,
and `five_seconds::a_new_followers_first_relay_falls_silent_after_a_handshake_…` in the simulator. The first, second and last failed with their fixes switched off, the last with waits of up to 32 s. The remembered round trip has no test of its own.
