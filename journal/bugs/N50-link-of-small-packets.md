# A QUIC link that carried no data was kept for good

Status: fixed

**Found by** the tester of links (a model). After the MTU fell to 1,200, a follower showed nothing more, and a queued file cost 2 MB a minute. Behind a firewall that passed only handshakes, TCP was never tried.

**Cause.** A link was judged by its probes, which are small. QUIC repeated the lost data at each one's acknowledgment. A dial kept the first handshake to finish, which was always QUIC's.

**Fix.** Each end counts how often a small packet is acknowledged while the full ones before it are not (`quic/stall.rs`). From the second time it lets few full packets leave, and at the sixth it closes the link and says why.
The device then dials TCP first for ten minutes, as it does after two QUIC links that brought nothing (`udp_record.rs`).

**Cost.** A ping after full packets that go unanswered. A false alarm costs a dial, and ten minutes of TCP. A worker that only reads depends on its guard having the fix.

**Tests.** `reaching::stalls::a_link_that_begins_to_lose_full_packets_…` and `tcp_is_used_where_a_quic_handshake_passes_…` in the simulator.
