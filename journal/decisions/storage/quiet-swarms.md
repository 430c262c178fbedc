# A quiet swarm: leaders spread, and a ring of watchers

## The problem

Members were four fifths of the fleet's CPU, at ten sends and sixteen reads a second for each swarm. Each was woken about 170 times a second, and ran cold for about 100 µs each time.
[Small remedies](members-cpu.md) had failed, because each left the member awake for another reason. The targets were half of the members' CPU at that rate, 0.6 of all nodes', and half of an idle member's.

A send's p99 through a failure was to be no worse than 0.6.0's. [The first design](#the-first-design-one-leader) gave a quiet swarm one leader, and broke that: its pause delays six times as many sends.

## Chosen

Leaders are always spread, as in 0.6.0. What the one leader had saved is saved without it, where that can be done.

| lever | what it is |
|---|---|
| the ring | Each member watches only its ward, the one before it. The others pulse it every 2 s. A ward that is quiet for 0.5 s rouses all, who give it up at the usual 1.2 s |
| routine polls | A poll that a timer starts takes the two-second proof, which any member keeps ready while it is polled |
| timers and files | As in the first design |

A node rests only after two calm seconds, and never while it sends over 160 frames a second. So a swarm that stumbles, or is in a storm, watches itself as in 0.6.0.
The price is that a cut between just two members, which no mail crosses, is noticed after 3.2 s and not 1.2. And while the swarm is being roused, a second member that stalls has 0.7 s, not 0.95 or more.
A proof that is kept ready costs six frames a second for 10 s after a poll, so a member with under one poll a second spends more on it than on headcounts. It is still less than 0.6.0's pulses.

The directory's gathering, trailing, a subscription's move after five minutes and two kinds of aim all went. No member sees all of a swarm's reads, and none reads all of a refill's copies.

## Measured

`journal/experiments/node-levers.sh`, in turn on 32 quiet cores, three times. CPU is in ms a second. `bench/quiet-pause.toml` pauses the busiest leader for 4 s.

| | one leader, a1a3f176 | the ring, dd835a29 | on another occasion: 0.6.0 | the ring |
|---|---|---|---|---|
| **p99 of sends through the pause, ms** | 606; 685; 603 | **13; 14; 15** | 13; 14; 33 | **12; 10; 11** |
| p99 of deliveries through it | 771; 844; 771 | 15; 16; 17 | 16; 21; 57 | 13; 12; 13 |
| at the fleet's rate: median push, ms | 471; 473; 460 | 446; 441; 436 | 457; 462; 448 | 429; 425; 440 |
| members' CPU | 235; 218; 225 | 247; 266; 263 | 290; 327; 380 | 277; 227; 229 |
| relays' CPU, which did not change | 113; 105; 110 | 104; 116; 116 | 97; 113; 130 | 126; 95; 99 |
| the directory's CPU | 34; 31; 32 | 38; 41; 41 | 40; 45; 53 | 43; 35; 36 |
| members' wakings a second | 2,382; 2,385; 2,389 | 2,703; 2,700; 2,675 | 3,384; 3,376; 3,261 | 2,690; 2,732; 2,725 |
| idle: members' CPU | 55; 51; 53 | 52; 53; 54 | 83; 80; 107 | 54; 47; 46 |
| idle: members' wakings | 488; 493; 493 | 475; 465; 466 | 987; 964; 1,008 | 484; 482; 463 |

The last column has the gathering of [saturation.md](saturation.md) and its roomier heap. That machine drifted by a third, as the relays show, so members are best judged against the relays of the same run.
**Over 0.6.0, members then cost 0.80, all nodes 0.86 and idle members 0.56, against targets of 0.5, 0.6 and 0.5.** The plain medians give 0.70, 0.75 and 0.56. Wakings, which do not drift, are 0.81 and 0.49.
**The one leader was a tenth cheaper at the fleet's rate,** and no cheaper when idle. That tenth is what the p99 costs.

Each lever alone, side by side with the ring, as medians of three:

| | members' CPU | wakings |
|---|---|---|
| the ring and routine polls | 263 | 2,700 |
| without the ring, which also ends the proofs that are kept ready | 283, or 1.08 | 2,850 |
| without routine polls | 297, or 1.13 | 3,025 |
| with notices of commits that wait for the next frame, for up to 2 s | 254, or 0.97 | 2,623 |

## What lost

| option | figures | why |
|---|---|---|
| [One leader](../../experiments/one-leader.patch) | above | The p99 |
| One leader that is given up sooner | not built | A pause reaches six times the sends, so it would have to end in 0.3 s. One round trip takes up to 160 ms |
| Trailing, with spread leaders | 1,310 frames for 100 sends, against 1,447 | Each leader has under two entries a second, so a trailer's pulse seldom carries two. And any follower's pause would delay a send |
| Lazy notices | 0.97 | By arithmetic they were a quarter of the frames, which was wrong. Probably the questions and answers for proofs carry most of them already |

## What is left

A profile of the members at the fleet's rate, with one leader, in shares of their CPU:

| cause | share | what would cut it |
|---|---|---|
| fsyncs, their threads, writes and checks of files | 26% | [One log for a node](saturation.md#the-write-ahead-ring). Each fsync has one entry, and would still have |
| TLS and TCP between nodes | 16% | Fewer frames. Ten for a send are the floor with six voters, and there are 14 |
| sleeping and being woken | 14% | The same |
| replicas, ledgers and reads | 30% | Nothing found: it is flat, and runs cold |
| reports, the driver and the lab's delays | 14% | |

Every voter must take, write and fsync each entry, so half of 0.6.0's cost needs fewer voters at work, which is what made a pause worse.

## Checks

`failover` and `surge members --percent 5` passed on a very busy machine, the surge with 0.94 of its peak. 10,000 new seeds of the simulator passed on dd835a29. Of about 6,000 more, with the longer gathering, [one did not heal](../../bugs/N4700-failing-disk-forgets-its-witness.md).

`power-cut` ran twice on four cores of that machine, with the driver up to 0.5 s late. No mail was lost, but 514 and 122 deliveries missed the five seconds, as on [starved cores before](#a-power-cut).
Once those cores ran nothing else of ours, and the load had fallen from over 300 to 40, it passed with no violation. So did a1a3f176.

The ring moves every simulated draw. Two tests of slow links then missed their tails by one run. On six other shifts of their seeds, an upload's mean was 382.8 kB, against 382.6 before, and none of 192 downloads passed the ceiling.

## The first design: one leader

### The design

| lever | what it is |
|---|---|
| one leader | The directory gives all of a quiet swarm's shards to one member. The next three need that |
| trailing | Voters beyond the nearest majority get entries with the next pulse. A commit that is 40 ms late calls on them |
| resting | Followers pulse each other every 2 s. Those with subscribers ask only the nearest majority, once a second |
| routine polls | A poll that a timer starts goes to the leader, and takes the two-second proof that the leader keeps ready |
| one waking for a timer | tokio's wheel wakes the thread at the start of a timer's 64 ms slot, and again at its end. The driver now has a `timerfd` |
| files | A log keeps its last file open for 10 s, not 1 s. Files are checked every 1.5 s, not 1 s, and the disk's pulse is read every 2 s, not 0.5 s |

No quorum changes. A trailing voter is a slow follower, and liveness decides only who is asked and who campaigns.
One proof is wider: a voter's answer to the routine question may name an entry that is not applied here, if this log has it and nothing up to it is for the reader. That is the [headcount's](headcounts.md) argument.

The tick stays at 250 ms. A prototype's 500 ms took a quarter from the slack before a peer seems dead.

### Measured

Frames in ten seconds on the replicas' simulated network, with six members and twelve shards under one leader:

| | idle | with 100 sends |
|---|---|---|
| nobody trails or rests | 1,210 | 1,840 |
| trailing alone | 1,210 | 1,672 |
| resting alone | 510 | 1,140 |
| both | 510 | 972 |

Wakings a second by `bench/node-cpu`, beside the commit before, in one run each on a starved machine:

| | 18 members | 6 relays |
|---|---|---|
| `bench/idle-swarms.toml`: before; now | 946; 474, or 0.50 | 124; 97 |
| `bench/quiet-swarms.toml`: before; now | 2,934; 2,341, or 0.80 | 853; 736 |

**All three targets are missed.** `bench/node-cpu` timed a64002da and 574a342a in turn, three times each, on 32 quiet cores. The two scenarios ran side by side, on 20 and 8 of the cores.
Other changes lie between those commits too, such as the guards' [beats](../relays/beats.md). CPU is in ms a second, and each ratio is of the medians.

| | a64002da | 574a342a | ratio | target |
|---|---|---|---|---|
| at the fleet's rate: members' CPU | 360; 325; 323 | 232; 229; 241 | **0.72** | 0.5 |
| relays' CPU | 121; 110; 108 | 113; 107; 114 | 1.03 | |
| the directory's CPU | 51; 46; 47 | 35; 34; 36 | 0.73 | |
| all nodes' CPU | 532; 481; 478 | 380; 371; 390 | **0.79** | 0.6 |
| members' wakings a second | 3,356; 3,366; 3,346 | 2,392; 2,411; 2,383 | 0.71 | |
| the median send, in ms | 401; 403; 402 | 397; 394; 395 | 0.98 | |
| the p99 of sends | 857; 924; 940 | 987; 925; 803 | 1.00 | |
| the median delivery by push, in ms | 432; 438; 438 | 479; 461; 465 | **1.06** | |
| idle: members' CPU | 96; 85; 86 | 51; 52; 54 | **0.60** | 0.5 |
| all nodes' CPU | 145; 129; 129 | 85; 86; 91 | 0.67 | |
| members' wakings a second | 961; 967; 991 | 494; 493; 495 | 0.51 | |

The median delivery is about 30 ms slower in every run. A likely cause, which was not tested, is that these runs end before subscriptions [move to the leader](#storms).
The scenario has three times the fleet's share of relays, so its ratio for all nodes is not the fleet's. The first four levers had given 0.81 of the members' CPU, in one run on a busy machine.

The estimate had been 0.46 of the wakings. It counted an fsync as three, where it takes about five, and every member still fsyncs each entry. That is now over two fifths of the wakings, and only one log for a whole node would merge them.

### Losing the leader

In a prototype, a leader's pause took the worst send from 1.7 s to 3.6 s. The guess was that followers must first greet each other. **That was wrong.** With followers that rouse each other in time, one swarm still gave 3.35 s against 1.14.
Every slow send ended 3.6 s after the pause began, which is when a middle drops a silent member's circuits. With one leader in a network of one swarm, *all* of a guard's onions are late.
The guard takes that for a slow network, withholds its spares, and tells workers to wait. So networks of fewer than three swarms keep their leaders spread.

| a pause of 4 s, on a LAN, one run each | sends over 0.2 s | the worst of them | p99 of all sends |
|---|---|---|---|
| one swarm, 40 sends a second for 75 s: spread; one leader | 21; 85 | 1.14; **3.35** | 0.04; 0.96 |
| three swarms, 90 a second for 36 s: spread; one leader | 10; 68 | 1.21; 1.57, and the next 1.21 | 0.08; 0.46 |

**What stays worse is the number of sends that one pause reaches.** The leader's pause delays six times as many, and a follower's almost none. So the mean over a random member is the same, and a fault that is aimed at the leader is worse.

Trailing made elections slower, in two ways. The table has the worst gap of twelve shards that all had an entry just before the leader was killed, 40 to 120 ms apart, on the replicas' simulated network.

| | killed | paused | paused with a follower |
|---|---|---|---|
| nobody trails or rests | 507 ms | 1,697 | 1,697 |
| trailing and resting | 696 | 1,697 | 1,631 |
| and a voter with a longer log does not wait out a trailing candidate's turn | 582 | 1,697 | 1,599 |
| and a ballot names the voter's last entry, so the winner need not probe | **507** | 1,697 | 1,599 |

A swarm with over 32 shards keeps its leaders spread too, since each election needs two fsyncs on every member. That number is a judgment.

### A power cut

`scenarios/power-cut.toml` failed twice on a starved machine, with the driver late: no mail was lost, but 288 and 79 deliveries missed the five seconds. So it ran after each of the timed runs above, alone on the 32 cores.
All six runs passed with no violation, and the driver was at most 55 ms late.

| seconds | a64002da | 574a342a |
|---|---|---|
| the longest gap in a swarm's acknowledgments, less the 3 s in the dark | 1.13; 1.13; 1.15 | 1.13; 1.10; 1.19 |
| the worst wait from saved to follower, of 5 allowed | 4.38; 4.33; 4.68 | 3.95; 4.17; 4.06 |

The worst wait has under a second to spare on both commits, so a starved machine can fail either.
Whether the directory had gathered the leaders by either cut was not checked.

### Storms

A worker's own mailbox was read at its shard's leader, so one leader would have had every catch-up. A catch-up now goes to the member that would lead the shard if the swarm were spread, and groups' to any member as before.
A subscription stays where its catch-up was served, and after five minutes moves to the leader, which has mail half a round trip sooner. At first it moved after 30 s, which cost every short visit an onion.

A group's routine poll goes to the leader only if the group has at most 1,024 members, and the device's own mailbox is in another swarm. At first a group avoided only the member that had the device's catch-up, so one in five ended up beside the own subscription when that moved to the leader (N4501).

`swarmpost-lab curious` passes, with three swarms of two shards. In light traffic with push, members named the author of 41 messages in 201 guesses, against 36 in 146 before. With polls, or in heavy traffic, they did no better than chance.
A leader of a dozen shards was not tried.

### What lost, or was not built

| option | why |
|---|---|
| Followers that do not watch each other at all, as in the prototype | They would refuse sends for want of a quorum as soon as the leader was lost. By reasoning |
| Every read at the leader, as in the prototype | A storm would land on one member |
| The leader vouches for its followers' subscribers | It would save about 14 frames a second in a swarm, by arithmetic, and needs a new argument for its safety |
| A file check every 4 s | A test wants a deleted log noticed within 2 s |
| Trailing voters that acknowledge with their next pulse | By arithmetic 2% of the wakings, and a late commit would then wait for that pulse |
| A new network that starts with one leader for each swarm | It knows nothing yet of its load. It gathers them after 20 s |
