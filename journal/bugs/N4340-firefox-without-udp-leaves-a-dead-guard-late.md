# N4340: Firefox without UDP takes 8 s to leave a dead guard

Status: fixed, except at a crowded guard

**Found** while [testing real browsers in a crowd](../decisions/relays/returning-by-tcp.md). It needs no crowd. Chromium takes 5.4 s in the same place.

**Trace.** The guard died at 0 s. Firefox knocked at two other guards by TCP at 4.4 s, and one was dead too. At 4.8 s it dialled the dead guard by WebTransport. It next reached the live one at 7.5 s.

**Causes.** A verdict takes three answers to knocks. Each knock by TCP waited 3 s behind one that a dead guard had left unanswered. Chromium does the same when the second guard dies silently.
Even without that, a browser's knocks and handshakes did not fit in the second that a pulse every 4 s leaves.

**Fix.** One unanswered knock no longer takes a turn, and a browser's pulses are 3 s apart.

Each cell is the seconds from a silence, which begins just after a text, to the next text. The follower's guard and one of its two others fall silent together, and the round trip is 50 ms.
They are from `failover.py` in the carriers' `browser` folder, with two runs before and four after, on a busy machine.

| | Chromium | Chromium, UDP blocked | Firefox | Firefox, UDP blocked |
|---|---|---|---|---|
| before | 4.7 | 8.4 to 8.7 | 4.7 | 7.9 to 8.1 |
| after | 3.7 | 4.4 to 4.5 | 3.7 to 3.8 | 3.9 to 4.2 |

The shorter pulse gains the 1 s of the first and third columns, and the knocks the other 3 s.

**Cost.** An idle minute took 7.6 kB by WebTransport and 24 kB by WebRTC in one run, where it took 7 and 21. Two knocks may share a thin link, where one did.

**Left.** A crowded guard that answers 250 ms late [adds about 2 s](../decisions/relays/returning-by-tcp.md), which is eight round trips. One run of `guards_are_crowded` took 5.7 to 6.3 s, where it took 5.9 to 10.
A pulse every 1.5 s would cover that too, at twice the idle data. It was not tried.

**Test.** `a_knock_by_tcp_at_a_dead_guard_does_not_hold_up_those_at_a_live_one`.
