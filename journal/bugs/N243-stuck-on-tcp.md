# N243: a short fade left a device on a TCP link that carried nothing

Status: fixed

**Found by** the tester of the fixes to links and processes (a model). The fix for N50 brought it.

**How it showed.** On a path that silently drops packets of over 1,460 bytes, four seconds without full packets made the device prefer TCP. Six of six followers were still stuck after two minutes.

**Cause.** QUIC finds a packet size that fits. TCP took the interface's, and nothing told it better. And a device that had left QUIC dialled TCP first for ten minutes, whatever became of those links.

**Fix.** A worker asks for segments of at most 1,200 bytes, in both directions. A TCP link that is left with its hello or a probe unanswered ends the preference for TCP, so QUIC is tried again.
A first try gave the probe half a second and two round trips, and never fired: the engine leaves a silent link sooner.

**Cost.** About 1% more bytes over TCP. A connection to a proxy is left as it was. Where QUIC really stalls, an outage or a dead guard now makes the device find that out again.

**Tests.** `a_guard_is_told_to_keep_its_segments_small`, the simulator's `reaching::stalls::a_device_that_left_quic_…`, and `regressions/links/stuck_on_tcp_after_short_stall`.
