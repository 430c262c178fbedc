# N2841: on a long round trip, a firewall that cuts UDP flows stops sending

Status: fixed

**Found by** the tester of the last fixes (a model), on real processes.

**How it showed.** At round trips of 2.8 to 6 s, `send --wait` gave up 12 times of 12, though TCP worked. With all UDP dropped, it took 12 to 27 s.

**Cause.** After two mute links, dials put TCP first, but by only 2.5 s. QUIC's handshake is a round trip shorter, so on a longer trip it still won, and was cut again.
The first guess, that TCP was never put first, was wrong.

**Fix.** That head start is now at least two round trips. On a trip of over 2.5 s, a mute link also counts while it is being probed, and not only once another has replaced it.

| Seconds to send, the same in three runs | Trip of 3 s | 4 s |
|---|---|---|
| Before | gave up | gave up |
| With the head start | 34 | 43 |
| With both | 26 | 33 |

**Cost.** On such a trip, two links that bring no word in two round trips put TCP first for ten minutes, even if they speak later. If TCP is then blocked, QUIC starts later.

**Test.** `regressions/links/cut_udp_on_a_long_round_trip`, which failed without the fix.
