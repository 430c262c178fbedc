# No mail moved through a SOCKS proxy at the far end of a long link

Status: partly fixed

**Found by** the tester of the clients (a model). On a round trip of 12 s, a follower had nothing after 330 s. It is the rest of N2432, and breaks L14.

**Cause.** With a password, the proxy takes four round trips to reach a relay. A dial dropped that after 12 s, and the longest knock waits 45, so no answer was ever timed and the wait never grew.

**Fix.** A proxy's handshake now outlives its dial, for up to 120 s, as TLS's did. The next dial waits twice as long as both took. The mail came after 139 s.

**Cost.** A connection to a proxy that does not answer stays open for longer.

**Left.** At 20 and 25 s there was still no mail after 330 s. The proxy's log at 20 s shows five dials that were given up before the first was answered, and then only rings. Each of those takes 100 s, and the engine forgets a ring after 60.
The next thing to try is to keep the dial itself while its proxy's handshake is under way. That must not keep a sender from dialling again after an outage.

**Tests.** `regressions/links/long_round_trip_to_a_far_proxy`, which failed for the tester. `longer_round_trip_to_a_far_proxy` is expected to fail.
