# Behind a proxy, no mail moved on a round trip of 12 s or more

Status: fixed

**Found by** the tester of the clients (a model). With a proxy at the worker's end, a follower had nothing after 200 s at round trips of 12, 14 and 20 s. Without one, mail moved at 20 s.

**Cause.** A dial gives up after 12 s of silence, or after four times what the last answer took. That was measured by `connect`, which a nearby proxy answers at once, so the wait never grew.

**Fix.** A handshake by TCP now runs for up to 40 s, even if its dial has given up. A dial waits twice as long as the last such handshake took, up to its usual limit for a relay that has answered.

Waiting 40 s whenever a connection is accepted would be simpler, but a hung relay accepts connections too. Taking the handshake's time for the link's would let one hang slow every later knock, which was [N1920](N1920-mute-guard-after-a-hang.md). Neither was built. At first a handshake also ran on after another way had won, which only wasted bytes on the slowest links.

**Cost.** A connection to a hung relay stays open for longer. After a hang, one dial to a silent relay may last up to 40 s.

**Test.** `regressions/links/long_round_trip_behind_a_proxy`, at 14 s. The mail came after 32 s, and without the fix it had not come after 200.
