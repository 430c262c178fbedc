# N1921: one lost packet could cost a sender on TCP its guard

Status: partly fixed

**Found by** the simulator's `a_slow_upload_is_never_taken_for_a_lost_one`, which failed on some shifts of its seeds. It failed on its own seed 49 once [another fix](N1920-mute-guard-after-a-hang.md) had moved its draws.

**How it showed.** On `awful`, a sound send guard was given up 3 s after a small request had left.

**Cause.** The link was TCP, where no probe passes a lost packet, while knocks at other relays pass at once. The verdict came in about two round trips, which is before TCP repairs a loss.
Only a large transfer had any grace, and that was 2 s whatever the round trip.

**Fix.** A silent send link over TCP gets four round trips, and at most 8 s, before it is probed. A read link does not, since a follower is owed its five seconds.

**Cost.** A sender on TCP leaves a dead guard up to that much later.

**That was not enough.** The test was no steadier on other seeds. Over 12 shifts, which are 768 uploads:

| | shifts that fail | needless dials | sound guards given up |
|---|---|---|---|
| before | 2 | 2 | 2 |
| after | 3, one of them by its bytes | 2 | 0 |

All four dials were on TCP. The two that are left came after standstills of about 14 s, which outlast the grace.
In at least three of the four, the same worker's read link was on QUIC. A dial turned to TCP after 2.5 s without UDP, and an idle read link is heard only every 4 s.

**Second fix.** A dial for sends waits 8 s for QUIC if UDP has been heard in the last 12. So where UDP has only just been blocked, a sender reaches TCP up to 5.5 s later.
Before it, 3 of 24 shifts failed: one by a dial, one by a late text on TCP, and one by its bytes on QUIC. With it, shifts 0 to 11 all passed. The bytes are not helped, so about one shift in 24 may still fail by those.

**Left.** Where UDP is blocked, a standstill that outlasts the grace still costs a dial. That breaks no promise: the dial is within the budget (L2), and only what was in flight is repeated (L6).

**Tests.** That one, unchanged. `a_sender_keeps_to_quic_…` failed without the second fix. `open_n1921_…` is expected to fail.
