# N4340: Firefox without UDP takes 8 s to leave a dead guard

Status: open

**Found** while [testing real browsers in a crowd](../decisions/relays/returning-by-tcp.md). It needs no crowd. Chromium takes 5.4 s in the same place.

**Trace.** The guard died at 0 s. Firefox knocked at two other guards by TCP at 4.4 s, and one was dead too. At 4.8 s it dialled the dead guard by WebTransport. It next reached the live one at 7.5 s.

**Likely cause.** The first knock's answer was late or unseen, and the next knock waited its turn of 3 s behind one that a dead guard had left unanswered. That was not confirmed.
