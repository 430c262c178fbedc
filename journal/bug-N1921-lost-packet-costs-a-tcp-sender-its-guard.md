# N1921: one lost packet could cost a sender on TCP its guard

Status: partly fixed

**Found by** the simulator's `a_slow_upload_is_never_taken_for_a_lost_one`, which failed on some shifts of its seeds. It failed on its own seed 49 once [another fix](bug-N1920-mute-guard-after-a-hang.md) had moved its draws.

**How it showed.** On `awful`, a sound send guard was given up 3 s after a small request had left.

**Cause.** The link was TCP, where no probe passes a lost packet, while knocks at other relays pass at once. The verdict came in about two round trips, which is before TCP repairs a loss.
Only a large transfer had any grace, and that was 2 s whatever the round trip.

**Fix.** A silent send link over TCP gets four round trips, and at most 8 s, before it is probed. A read link does not, since a follower is owed its five seconds.

**Cost.** A sender on TCP leaves a dead guard up to that much later.

**Left.** The test is no steadier on other seeds. Over 12 shifts, which are 768 uploads:

| | shifts that fail | needless dials | sound guards given up |
|---|---|---|---|
| before | 2 | 2 | 2 |
| after | 3, one of them by its bytes | 2 | 0 |

All four dials were on TCP. The two that are left came after standstills of about 14 s, which outlast the grace.
In at least three of the four, the same worker's read link was on QUIC. So the next thing to try is to keep a send link from turning to TCP while UDP is known to work:
a dial does that after 2.5 s without UDP, and an idle read link is heard only every 4 s.

**Test.** That one, unchanged. It fails on its own seeds with the fix switched off.
