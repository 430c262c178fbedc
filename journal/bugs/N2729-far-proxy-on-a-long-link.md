# No mail moved through a SOCKS proxy at the far end of a long link

Status: fixed

**Found by** the tester of the clients (a model). On a round trip of 12 s, a follower had nothing after 330 s. It is the rest of N2432, and breaks L14.

**Cause.** With a password, the proxy takes four round trips to reach a relay. A dial dropped that after 12 s, and the longest knock waits 45, so no answer was ever timed and the wait never grew.

**Fix.** A proxy's handshake now outlives its dial, for up to 120 s, as TLS's did. The next dial waits twice as long as both took. The mail came after 139 s.

**Cost.** A connection to a proxy that does not answer stays open for longer.

**The rest.** At 20 and 25 s there was still no mail after 330 s. There were three more causes:

| Cause | Fix |
|---|---|
| A dial was given up after 12 s of silence. Its handshake lived on, but only to time the next, and by then the engine made only rings | A dial through a proxy lasts as long as the handshake, if nothing has ever been answered. Such a dial is blind, so a knock's answer still sets off another at once |
| A fourth dial closed the first | It closes the second, so the oldest has time to be answered |
| A proxy connects to the guard one round trip before TLS begins, and TLS takes another. The guard closed the connection after 40 s | It waits 60 s. Its bound on such connections is the same |

With the first two, the mail came after 73 s at 12 s, and still not at 20. The third had not been suspected, and was found by counting round trips. With it the mail comes after 120 s.
Both figures are six round trips, which is the least that SOCKS with a password, TLS and one request allow. A round trip of 30 s or more meets the guard's limit again.

**Tests.** `regressions/links/long_round_trip_to_a_far_proxy` and `longer_round_trip_to_a_far_proxy`. Each failed before its fix.
