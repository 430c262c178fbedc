# N4221: in a crowd, a follower on TCP waits behind the handshakes

Status: fixed

**Found.** It follows from [the design of appointments](../decisions/relays/appointments.md). In a test, four real browsers had no mail 20 s after they lost their guard.

**Cause.** By QUIC a returning worker says so before the key exchange. By TCP or in a browser it can say so only afterwards, and those handshakes are paced in order of arrival.

**Fix.** [The first bytes of such a connection say that the worker is returning](../decisions/relays/returning-by-tcp.md).

**Tests.** `a_follower_on_tcp_that_loses_its_guard_passes_a_crowd_of_handshakes` in the simulator, and `guards_are_crowded` in real browsers.
