# N4203: during a slow upload, a sound guard was now and then given up

Status: fixed

**Found by** the simulator's `a_slow_upload_is_never_taken_for_a_lost_one`, which failed on its own seed 70 once another change had moved its draws.

**Cause.** A guard is convicted when others have answered three to six rounds and it has answered none. That counts on each round being a trial of its own. Knocks leave at once, 125 ms apart.
But a probe waited for the upload's pace, which on `awful` is half a second a packet. Several probes then shared one packet, and its fate.

**Fix.** A worker's probe leaves at once, with no new data. Behind a policer it still waits for one packet's time, since it would only be dropped.

| of 600 uploads | needless dials | mean kB | a text overtakes in, s |
|---|---|---|---|
| before | 2 | 383.3 | 4.2 |
| after | 0 | 383.5 | 4.2 |

Two events prove little. The evidence is the packet trace of seed 70, where the guard was heard throughout.

## That test still judges luck

It is deterministic, but any change to the draws throws its 64 dice again. Before this fix it failed on 10 of 48 shifts of its seeds: 2 by a dial, 1 by a photo that took over 180 s, and 7 by its bytes.
The bytes have a mean of 383 kB and a deviation of 8, of which the link's own losses make 7. About one upload in 400 passes the ceiling of 412.

Counting only the bytes that the link did not lose was tried, with the limits scaled to match. The deviation fell to 3 kB, but one upload in 600 still passed the ceiling. That one repeated no part: its sender took the link for 4 kB a second, where it has 2.5, and overran the queue.
So the test would have been little steadier, and it is unchanged. What would steady it is a sender that cannot overrate a link so.
