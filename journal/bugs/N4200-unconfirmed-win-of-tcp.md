# N4200: where UDP is policed, a worker now and then stayed with QUIC for a minute longer

Status: fixed

**Found by** CI on 0.6.0's last commit. In `links/throttled_udp_never_tries_tcp`, a `sync` that takes 10 s had not ended after 60.

**Wrong guesses.** The change to dialling in 58ce97c5 was suspected, and so was a busy machine. Neither has a part: the failing run dialled each link once, and the simulator shows the same with no load.

**How it was traced.** The script's `sync` was repeated 96 times with a log of its packets, and failed once. That run had timed TCP after 5 s. For the next six seconds, no UDP packet was dropped.
The simulator had never met this, since it could only queue UDP. With a policer for UDP, 4 seeds of 200 took 71 to 74 s, and in each TCP had *won* the first race.

**Cause.** A win against a policer counts only if the sender reports drops twice more within 10 s, since the policer may just have let go. But a sender that has backed off below the policer's rate loses nothing, and reports nothing, until it has crept up again.
The win then lapsed, and was treated as a loss: the next race came a minute later.

**Fix.** After a win that lapses, the next race may begin at once. Further lapses double the wait, as losses do.

| Seconds for 700 kB, with UDP policed to 32 kbit/s | Seeds | Over 60 | Worst |
|---|---|---|---|
| Before | 200 | 4 | 74 |
| After | 2,000 | 0 | 28 |

**Not chosen.** Keeping a win for the whole minute needs no second race. But a policer that lets go and comes back would then confirm a false win, and TCP would be dialled first for ten minutes.

**Cost.** A lapsed win costs its second race, of about 14 kB, a minute sooner.

**Test.** `hostile::udp_that_is_policed_is_left_for_tcp` in the simulator, which failed without the fix. The script is unchanged.
