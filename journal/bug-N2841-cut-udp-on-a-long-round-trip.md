# N2841: on a long round trip, a firewall that cuts UDP flows stops sending

Status: open

**Found by** the tester of the last fixes (a model), on real processes.

**How it showed.** At round trips of 2.8 to 6 s, `send --wait` gave up 12 times of 12, though TCP worked. With all UDP dropped, it took 12 to 27 s.

**Cause.** After two mute links, dials put TCP first, but by only 2.5 s. QUIC's handshake is a round trip shorter, so on a longer trip it still wins, and is cut again.

**An attempt that worked.** In `ways.rs`, that head start was stretched to two round trips. Mail then left after 34 s on a trip of 3 s, and 43 s on one of 4.
In `running.rs`, a mute link on a trip of over 2.5 s was also counted while it was probed, and not only once it was replaced. That made it 26 and 33 s, in three runs of three. The 340 tests of links and simulated workers passed, as did six nearby scripts.

**Why it is open.** Those tests ended too late for a tester to try the change, so it was not landed.

**Test.** `regressions/links/cut_udp_on_a_long_round_trip`, expected to fail.

**A fix that is not applied.** With [this patch](bug-N2841-cut-udp.patch), mail left in 26 s and 33 s on round trips of 3 s and 4 s, in three runs of three, and 340 nearby tests passed. No tester has tried it, and it has had no full run of the timed scripts.
