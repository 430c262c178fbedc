# N243: a short fade left a device on a TCP link that carried nothing

Status: fixed

**Found by** the tester of the fixes to links and processes (a model). The fix for N50 brought it.

**How it showed.** On a path that silently drops packets of over 1,460 bytes, four seconds without full packets made the device prefer TCP. Six of six followers were still stuck after two minutes.

**Cause.** QUIC finds a packet size that fits. TCP took the interface's, and nothing told it better.

**Fix.** A worker asks for segments of at most 1,200 bytes, in both directions.

**Cost.** About 1% more bytes over TCP. A connection to a proxy is left as it was.

**Tests.** `a_guard_is_told_to_keep_its_segments_small`, and `regressions/links/stuck_on_tcp_after_short_stall`.
