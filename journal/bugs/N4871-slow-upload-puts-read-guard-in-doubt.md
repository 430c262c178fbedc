# N4871: a slow upload put a sound read guard in doubt

Status: fixed

**Found** in the packets of `outbox::a_slow_upload_is_never_taken_for_a_lost_one`, after new draws put 8 of its 64 runs over 396.5 kB, where 7 may be. Six other shifts of the seeds had 13 of 384, so that was no regression.
In four traced runs, 347 to 350 kB of full packets arrived, and 22 to 57 kB were lost at random. The only waste in sight was small packets.

**Cause.** A follower's probe waits in the upload's queue, but its answer was expected within the idle read link's round trip. So a lost pulse often began an inquiry, with probes and knocks.
The send link already allowed for a download's queue.

**Fix.** While more than four packets are owed on a way up of under 50 kbit/s, the read link takes the send link's round trip. A read guard that really dies then is noticed later, by about the queue's length.

| in the test's 64 runs | before | after |
|---|---|---|
| rounds of inquiry into a sound read guard | 442 | 182 |
| mean bytes up, kB | 384.3 | 384.1 |
| runs over 396.5 kB | 8 | 3 |

**The last row is the new draws' doing,** since the mean has hardly moved. The test is unchanged, and still fails by chance on about one change of the draws in 1,000.
