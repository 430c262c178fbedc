# N4640: a guard's stall was taken for a network that cuts UDP flows

Status: fixed

**Found** while tracing [N4341](N4341-one-request-waits-long-after-a-stall.md). About one waker in thirty closed a sound QUIC link just after a stall, moved to TCP, and held its groups back for 3 s, as after a run of cuts.

**Cause.** When a transfer stops dead, the device knocks at its guard from another port. An answer means that the flow alone was cut. A guard that wakes answers the knock, a new handshake and the old link within milliseconds, in any order.

**Fix.** An answer that took over two round trips counts only if the link is still silent 250 ms later. A prompt one counts at once, so a real cut is learnt as quickly as before.

**Test.** `reaching::standstills`.
