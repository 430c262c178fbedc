# N2841: on a long round trip, a firewall that cuts UDP flows stops sending

Status: open

**Found by** the tester of the last fixes (a model), on real processes.

**How it showed.** At round trips of 2.8 to 6 s, `send --wait` gave up 12 times of 12, though TCP worked. With all UDP dropped, it took 12 to 27 s.

**Cause,** partly traced. QUIC's handshake ends before the cut, so the dial drops its way by TCP. Later dials probably never put TCP first.

**Why it is open.** No fix has been tried.

**Test.** `regressions/links/cut_udp_on_a_long_round_trip`, expected to fail.
