# One budget for failure, and knocks before dials

## The problem
At 0.2.0 an idle client whose invite was revoked spent 335 MB in 100 s. Any finished handshake cancelled the back-off, so it redialled 450 times a second.
Other faults looped by other paths. An hour of each in the simulator (`floods.rs`), after the first minute:

| fault | 0.2.0 | with the budget | mail resumes, before; after |
|---|---|---|---|
| the invite is revoked | 36 MB | 659 kB | |
| links are cut every second | 39 MB | 696 kB | under 90 s |
| the middles are down | 1.29 MB | 656 kB | 12 s after |
| every relay is down | within the bound | 497 kB | over 15 s; 0.4 s |
| a nearly full disk (real client, 12 s of it) | 477 kB | under 60 kB | within 15 s |

These are from the idealised link, with 10 kB counted for each dial. The same tests now run on the real transport.

## The budget
Mending each loop would have left the next one, so everything that leaves the engine a second time is paid for in bytes.

| option | why not |
|---|---|
| a ceiling on dials | repeats of a 33 kB part, and pages that a full disk drops, cost more than dials |
| charge every metered byte, and credit progress | a first map or a large upload in flight would look like debt, and block a failover |
| one bucket | one recipient's full mailbox would take all of it, and leave nothing for the next dead guard |
| **a small income that any try may spend, and a reserve for new faults** | kept; the others were only reasoned |

A repeat that is answered is refunded. Without that, a worker in 250 groups would need 20 minutes of income to subscribe again after an outage. It is charged again if its stream then fails,
or a link that is cut after each first answer would be free.

A store that fails is tried with a write of its own, as large as what was lost, before anything is fetched again.

**Missed:** an attachment for a mailbox that stays full is tried about every 190 s, not 90. Only sending a whole part shows that there is room, and 33 kB every 90 s is 1.3 MB an hour.

## Knocks
The bound allows about one dial a minute, and mail must resume within 15 s. A relay answers any stray QUIC packet of 43 bytes with a stateless reset, so that became the knock: 71 bytes, no link, and no change to the wire.
It also mended both breaks of the five seconds. A hung send guard no longer makes a dead read guard look like an outage, since the other guards bear witness too. And when no UDP is answered, a knock by TCP shows a new block on UDP:
the audit's seed 7302 went from 5.4 s to 3.6.

What it shows: a worker's other two guards see its address whenever the guard in use fails to answer, and they get no onion. Other relays are knocked at only once all three are silent.

## Failover
Seconds from the death of one, two or three read guards in mid-download to a reply by another. Median / worst of 40, real transport on a simulated clock (`how_long_a_failover_takes`). About 0.5 s of each is data that was still on its way.
The cell is 70 kbit/s down and 28 up.

| | `geo` 1 | 2 | 3 | `edge` 1 | 2 | 3 | cell 1 | 2 | 3 |
|---|---|---|---|---|---|---|---|---|---|
| probe, then dial whoever answers a knock | 3.5 / 5.0 | 4.3 / 5.9 | 5.0 / 6.5 | 3.6 / 5.6 | 4.7 / 7.5 | 5.2 / 6.6 | 5.1 / 7.6 | 8.1 / 10.4 | 8.9 / 14.1 |
| judge the pause by the link's rate, and dial beside the probes | 2.7 / 4.5 | 3.6 / 5.0 | 5.2 / 6.5 | 3.1 / 4.6 | 4.1 / 5.6 | 5.4 / 12.1 | 4.7 / 6.6 | 7.5 / 10.9 | 8.5 / 10.8 |
| **and repeat that handshake's packets** | 2.7 / 3.2 | 3.6 / 5.0 | 5.2 / 6.0 | 3.2 / 3.9 | 4.1 / 5.7 | 5.6 / 6.8 | 4.8 / 5.7 | 6.4 / 10.2 | 10.1 / 11.7 |
| and a standby link, which takes over unjudged (commit `ba64629`) | 2.0 / 2.3 | 4.5 / 6.8 | 5.9 / 7.4 | 2.1 / 3.5 | 4.7 / 12.0 | 6.3 / 15.5 | 3.4 / 7.4 | 6.9 / 15.2 | 10.3 / 17.8 |

The standby wins when one guard dies and loses when two do, since it moves every request to a guard that may be dead too. Those cases are the tail. It also costs 10 kB in every catch-up, and shows each to a second guard.
A standby that waits for the verdict gains nothing: the verdict takes as long as a handshake.

The early dial costs a handshake when the pause was a lost last packet. After one such, the next minute's dials wait for the verdict. Its first version treated that as an outage, and lost the gain for ten minutes.

## Lost reads
A read waited at least a second, and for as long as anything else was flowing. Now the guard's receipt is expected for reads as for sends, and the worker's own newest mail is excused by no other data.
A read is never repeated while its guard is being probed in vain.

## Together
`homecoming-text` rehearsed, four seeds of 25 workers: p99 before the work on speed, after it, and the target. Most of the gain in the first seconds is the link's and the order of reading's.

| | newest 50 | everything | live wait | a send meanwhile |
|---|---|---|---|---|
| `geo` | 8.9, 4.7 (5) | 32, 26 (32) | 5.8, 1.9 (6) | 5.3, 3.7 |
| `edge` | 27, 7.5 (9) | 65, 49 (56) | 12.5, 5.5 (8) | 11.1, **6.3** (4.5) |
| cell | 49, **28** (18) | 89, **77** (76) | | 18, **15** (10) |

The slow sends that were traced began while the send link's handshake shared a thin uplink with twenty reads, or lost a packet there.

## Idle
An idle hour on `geo` costs 36 kB, and 129 kB with an outage of 8 to 20 s each minute (targets: 40 and 300). On such a link the witnesses are asked by knocks alone, since QUIC repeats what follows a lost probe:
that took the bytes sent from 117 kB to 95.

`swarmpost-lab curious` passes with knocks and the early dial. Its guesses are made from onions, which neither carries, so it shows only that nothing else changed.

## Wrong guesses
- **That a receipt passes all other data.** It shares a stream with its answer, and waits with it. On `edge` a third of the requests for backlogs were made twice, until it was counted on only for the newest mail or on an idle link.
- **That a dial may take the last of the budget.** The middles then came back to a worker too poor to ask them, on 2 seeds of 8. A large try now leaves some.
- **That every read's first frame is small, and so passes all other data.** A backlog's is not, and on `awful` nearly every one was asked for twice. Only the newest mail's is counted on.
- **That a relay which has answered once is there.** One old answer from a relay of the other duty kept a worker dialling it for good, in 30 of 255,000 seeds. Each dial now takes a new answer.
- **That an answer stays true.** On a link that works for five seconds a minute, old answers sent dials into the dark, and their back-off then missed every window for 18 minutes. Answers are now forgotten when the link drops out.
- **That a key names one address.** After a renumbering the invite's address answered, and the stored map's was dialled.
- **That three timeouts with no data mean a stopped stream.** On a link throttled to 20 kbit/s without packet statistics, 46 sound guards in 100 were left. The rule now needs the statistics.
- **That four quick misses show a swarm to be down.** They can all be one middle's stale connections, and `sync` then ended with a refusal.
- **That the engine would come out shorter.** The detector and the dialler are apart, and the durations are few, but knocks and the budget are new: the engine grew by over 1,000 lines.

## The budget made a follower deaf
An answered repeat got its price back, and was charged again when its link died. The independent check restarted a follower's guards in turn, with one always up. In 60 groups it showed nothing
for over a minute after the sixth move, and in 250 after the second: the groups had taken the reserve below zero, so even the dial waited.

An allowance of their own for groups, of 300 kB and 120 bytes a second, was tried first. It spared the dial and the worker's own mailbox, but by arithmetic left 250 groups waiting over half an hour.
Five seconds and 300 kB cannot both hold when one move costs 180 kB, and the five seconds are a promise. So a group's subscription that loses its link is not charged.
