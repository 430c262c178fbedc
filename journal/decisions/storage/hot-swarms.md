# What limits a hot swarm

## The problem

In [the whole fleet's first storm of staff](../testing/where-the-time-goes.md), 39,800 wakers waited 26 s at p99, and followers had posts up to 19 s late. Each member of `all-staff` used 45 to 70% of a core for 14 s, sent 618 MB, and one reached a heap of 557 MB.
Why did they queue while their cores were not full, and does that need read copies?

## A load that reaches one member

A storm through real guards runs out of cores long before a member does: 1,000 mimes on five cores took 16 s, and no member queued a read.
So `swarmpost-lab crowd` plays 64 middles, and makes 13,000 reads of one member, which is its share of the fleet's storm. It checks every answer.
For a thin uplink it ran in a network namespace, where `tc` gave all of the member's sockets one `htb` class with a `bfifo` queue.

## The roofline

| for one member of six | needs | has | seconds |
|---|---|---|---|
| a core here | 13,300 reads at about 90 µs: X25519 33, a signature 20, two passes of AES 8, copies 10, the kernel 20 | measured at 120 to 135 µs, of which 80 to 95 are on its thread | 1.2, or 1.7 as measured |
| a core of the fleet | the same at about 400 µs | one | 5 |
| the uplink | 6,650 wakers at 31 kB | about 50 MB a second, through the lab's tunnels | 4 |
| the disk | nothing, since the posts are cached | | 0 |

So a read is within 1.5 times its floor, and six members are done in about 5 s **if nothing stops them and nothing is served twice.** That is under what the read guards need, so read copies were not built.

## Each change

The figures are the wait for a reader's first word, which is a receipt or a reply. A guard gives a read to a second member if that takes over about 0.35 s, and both then serve it.
The crowd asks for 1.6 times what an uplink of 50 MB a second carries. Each cell is one run of a debug build on a busy machine, as the median / p99 in seconds, with the member's peak memory.

| | a queue of 8 MB, in packets of 64 kB | a queue of 2 MB, in packets of 1,500 bytes |
|---|---|---|
| before | 0.61 / 2.81, 85 MB | 0.56 / 1.31, 91 MB |
| A alone: a link clogs at 48 KiB, not 320 | 0.47 / 1.21, 90 MB | 0.38 / 1.06, 91 MB |
| B alone: a window over all links | 0.10 / 0.27, 42 MB | 0.53 / 1.29, 92 MB |
| A and B | 0.10 / 0.17, 47 MB | 0.38 / 1.05, 92 MB |
| **and C: a link that has cleared starts slowly** | 0.11 / 0.17, 42 MB | **0.11 / 0.37**, 50 MB |

- **A.** A deep queue at the bottleneck is shared, and a shallow one pushes the wait back into each socket. So both need a bound.
- **B.** A proof of freshness crosses the same uplink, and so acknowledges all that was written before it. The window was 6 MiB in these runs. It needs no rate, no setting and no new frame.
  In the member's test, at twice the uplink, the longest wait for a word was 1.92 s. The window alone made it 1.16, since readers who await a proof are all answered together. A bound on those alone made it 0.82, and both 0.26.
- **C.** A alone was expected to do, and left the heap as it was. A node hears of a clog two or three turns late, and those turns all went to the one link that had cleared.

Release builds in turn on 32 quiet cores, before and with all three, three runs each:

| | before | after |
|---|---|---|
| a queue of 8 MB in small packets: first word at p99, s | 1.30, 1.30, 1.32 | 0.31, 0.36, 0.27 |
| the whole answer at p99, s | 3.43, 3.54, 3.50 | 3.36, 3.43, 3.38 |
| the member's memory, MB; its CPU for a read, µs | 84 to 87; 201 to 225 | 42 to 43; **255 to 275** |
| no limit on the uplink: its CPU for a read, µs | 121, 137, 128 | 119, 130, 127 |
| `capacity` at 11 KiB: sends a second | 12,100, 16,100, 13,900 | 14,200, 14,400, 13,500 |
| the same: all nodes' peak memory, MB | 904 to 934 | **969 to 1,035** |

So the uplink stays as full as it was. A member behind a full one spends a fifth more CPU, probably on smaller writes. The rise in memory under `capacity` was not traced.
This load has no guards, so it does not show the doubled reads that are saved.

## What the fleet then showed

One run at `1231bd23` had A and B, and also mimes that no longer read everything twice. The wakers took 10.3 s at the median and 16.8 at p99, followers kept their five seconds, and the largest heap was 131 MB. **No part of that belongs to one change.**
A member of `all-staff` sent 230 to 260 MB in 20 s, which is near its share. But its reads still waited 1.3 to 2.2 s on average.

| seconds after the waking, at one member of `all-staff` | its machine was idle | its share of a core | reads started, a second | queued at the end |
|---|---|---|---|---|
| 1 to 7 | 4 to 17% | 11 to 32% | about 380 | 6,300 |
| 8 to 11 | 34 to 44% | about 50% | 3,000, at 47 MB a second | 900 |

In the second stretch the window filled 70 times and links clogged 16 times, so the window is now 8 MiB.

In the first, a hundred neighbours were serving the wakers' own mail, and the thread was in its turns for 87% of the time. A turn starts 16 reads, so 380 a second is a turn of 42 ms.
Each turn that peels writes to the replay record, and the lab's disk has no cache, so that write waits behind the storm's cold reads. [Gathering for 40 ms](one-large-group.md#one-request-and-a-second-member) stops helping once a turn takes that long.
The samples cannot tell that wait from waiting for a core.

**D.** Behind a crowd, a job now writes the record, and its reads stay in the queue until it has. So a killed member still opens no onion twice that it has answered.

| `crowd` at 3,000 reads a second, with each write to the record delayed: the whole answer, median / p99, s | on the thread | **in a job** |
|---|---|---|
| by 20 ms | 0.06 / 0.10 | 0.06 / 0.10 |
| by 40 ms | 2.69 / 3.65 | 0.13 / 0.22 |

Giving every batch to the job cost a lone neighbour one more turn, and failed its test. So fewer than 16 are still written in the turn. On a disk with a cache, D gains only while writes are being throttled.

## Not built

| option | why |
|---|---|
| Read copies that share equal requests | Real wakers differ in cursor, record and link, so few requests would be equal. Copies that follow the mailbox need placement, a vouched end and new paths |
| Pages encoded once | Under 5% of the profile |
| No check of a signature that an old key made | A quarter of the first read's CPU, and so an eighth of a waker's. [An earlier estimate](../relays/staff-storm.md#the-hot-swarms) said 3%. It needs a hint on the wire, or the ledger's memory of when the key changed |
| Signatures in jobs | A fifth of the thread's work. It would help where a hot member gets only one thread's share of a full machine, and is the next thing to try |
| A receipt for every read at a hot member | One more packet for each read at the guards, which are short of them |
| A larger least window at the guards | While they held onions, the members' machines were full |

## Wrong guesses, and what is left

- **Spare routes explain the doubled bytes.** The mechanism is real, but most of the doubling was the mimes' clients, which read every group again.
- **The write to the replay record only costs a few milliseconds.** It was seen in the first local run, at 4 ms for each onion, and was left until the fleet's counters came.
- With packets of 64 kB and a queue of only 2 MB, some link to a middle goes 3 s without an acknowledgment and is closed, before and after these changes. With ordinary packets none was.
- A crowd of followers that is too large for its members still waits ([K30](../../bugs/K30-hot-group-posts-late.md)). [N4900](../../bugs/N4900-held-followers-wait-for-a-crowd.md) was found on the way.
