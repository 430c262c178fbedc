# N4221: in a crowd, a follower on TCP waits behind the handshakes

Status: open

**Found.** It follows from [the design of appointments](../decisions/relays/appointments.md), and has been neither measured nor tested.

**Cause.** By QUIC a returning worker says so before the key exchange. By TCP or in a browser it can say so only afterwards, and those handshakes are paced in order of arrival.

**Fix to try.** Let the first bytes of such a connection say that the worker is returning.
