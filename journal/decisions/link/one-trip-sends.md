# One trip for a send

## Problem

Since [N540](../../bugs/N540-lying-middle-delivers-refused.md) a probe went before each lone send. On `geo` that took the median wait from 1.0 s to 1.9, and it doubled the relays' onions.

Two things must hold. No single lying relay can deliver a send that was called refused, and an outage that sound relays report is refused.
The probe serves only the second: the first comes from never counting a relay's word for a head. So the probe is wasted unless there is an outage, and the relays can say beforehand whether there is one.

## Options

Only the last was built. The others were broken on paper.

| design | what breaks it |
|---|---|
| Two shares, by two middles | It takes two paths, so it saves little of the probe's CPU. A loss on either stalls the send, and a spare needs a third middle. The guard holds both shares, so each middle must fsync its replay record before its word counts: a hung disk makes an outage `unknown` |
| The guard holds the key until a living member answers | A fleet round trip more, which is over half of a `mobile` send. The guard has all that a delivery needs, so with one dead middle only its own word says that the onion went no further. That brings [N840](../../bugs/N840-unknown-with-a-dead-middle.md) back |
| The guard holds the onion back when it knows of an outage, and the worker then voids it at the middles | The same dead middle, and the same fsync |
| Guards name the swarms that are out | A lying guard names half of them, and sees from the probe which half a send is for. Seven sends give it one swarm in 100 |
| Guards name dead members, and workers avoid them | The same, by the time that forwarding adds. It also lets a guard steer paths |
| **One bit for the whole network: the all-clear** | While any swarm is out, everybody probes, as before. A send in an outage's first seconds is `unknown` |

Any design in which the guard and one middle, chosen blind, suffice for a delivery fails when that middle is dead. Only a second middle or foreknowledge gets round it.
The all-clear needs no cryptography and no change to members, onions or what counts as certain. A lie costs a probe, or turns `refused` into `unknown`, which a guard could already do by dropping the head.

## Its parts

- **The read link carries it too.** A silent send link is told nothing, since its NAT may have forgotten it. A device with no fresh word on either link probes.
- **So does the handshake.** A command's send leaves a round trip before the welcome. Early data could be lost or come a packet late, but the choice of an ALPN name comes with the handshake or not at all.
  A browser cannot choose its names, so its first send on waking may still probe.
- **Most middles decide.** If any one could, each restart of a middle would set the whole fleet probing.
- **Middles ping quiet swarms.** Otherwise a frozen swarm on an idle network would never be reported, until some sender's head had met it.
- **Guards ping quiet middles** likewise, while they give the all-clear: one ping in 4 s, and none while any middle speaks. Without that, a send after all middles had frozen was `unknown` where it should stay `queued`.

## Figures

`peak`, cut to 45 nodes, 500 workers and 34 sends a second: one run each, in debug builds, on a shared machine. Waits are the median and p99, in seconds.

| | probe | all-clear | target |
|---|---|---|---|
| `geo` | 1.84 / 3.06 | 0.97 / **2.08** | 1.2 / 2.0 |
| `mobile` | 0.74 / 1.49 | 0.41 / **1.24** | 0.6 / 1.1 |
| `edge` | 1.72 / 3.33 | 0.92 / 1.98 | |
| attempts | 1.140 | 1.093 | 1.10 |
| CPU with upkeep, s: relays; storage | 23.0; 62.4 | 15.8; 54.2 | |

`rehearse homecoming-text --outbox --lone-sends 6`, with four seeds:

| | `geo` | `edge` | `crowded-cell` |
|---|---|---|---|
| a lone send | 1.82 / 2.94 to 0.96 / 1.82 | 1.66 / 2.83 to 0.89 / 1.60 | 2.5 / 6.0 to 1.3 / 3.9 |
| the first, on waking | 3.1 / 5.9 to 2.0 / 4.4 | 3.6 / 7.1 to 2.6 / 5.7 | 6.1 / 11.5 to 4.4 / 11.1 |
| a send meanwhile | 1.95 / 4.4 to 1.24 / **3.8** | 2.2 / 4.8 to 1.3 / **4.04** | 3.4 / 10.1 to 2.1 / **10.6** |

Sends that were called `unknown`, of 20, by how long after an outage began they were written. With a probe before each, none was. The network has no other traffic, which is the worst case.

| | at once | 0.5 s | 2 s | 4 s | 6 s | 8 s |
|---|---|---|---|---|---|---|
| three or five members killed | 12 | 0 | 0 | 0 | 0 | 0 |
| three lose power | 20 | 19 | 16 | 3 | 0 | 0 |
| all five frozen | 20 | 19 | 17 | 6 | 4 | 0 |

So an outage of five minutes makes about 1% of its sends `unknown` if it is silent, and 0.1% if not. Two shares would do no better there, since a middle passes a share on to a member that it still takes for alive.
`all_clear::share_of_unknown_…`, an ignored test of the simulator's, prints this.

## What is left of the tail

In `peak` a guard loses the answer to 1% of sends. Those need two whole trips, 1.94 s on `geo`, and the margin by which the worker waits for the guard's spare. So the p99 sits at about 2.05 s.
Only sending everything twice would go well below it. On `mobile` the slowest 1% took three routes, and in the small fleet a killed leader touches more of the sends.

## 1.27 attempts in a storm

**The wrong guess** was that a send guard's spare timer, trained on calm, fires for slow answers. A trace of every answer showed no more spares in the storm than after it.

The lab restarts all storage nodes to make their mail cold, which begins a new epoch, and its sleepers had maps from before. 55 of about 90 first sends on waking were refused with `OtherEpoch`, and went again.
Lost hops make 1.09, and lost probes made 0.04 more. The lab now gives its workers the later map. After a real cold start of a swarm, a returning sender still pays that trip once.

## What the guards' pings shook loose

They move every draw of the simulator's, and three tests that had passed by luck then failed. Figures are over `SWARMPOST_SEED_SHIFT`, with only that row's change.

| test | cause | change | before | after |
|---|---|---|---|---|
| `outbox::urgent_mail_leaves_…` | An urgent text waited behind 48 onions that the link had been given | Give it 20, or a round trip's worth | 3.5 to 6.5 s in 16 runs, against 5 | 1.2 to 3.2 s. The other texts end as soon, at a median of 15.7 s for 15.9 |
| `live::a_pollers_backlog_…` | Three groups a round trip still held up acknowledgments, at 28 kbit/s up | Each has 1,800 bytes of the way up, down to two a round trip | 60 groups add 0.4 to 3.05 s in 8 runs, against 3 | -1.6 to 1.3 s. On such a link a poller's groups are asked for up to half again as late |
| `undeclared::a_leave_does_not_wait_…` | Its admin is rightly asked to confirm, if she notices the loss first | The set-up answers her. That showed a bug, now fixed: in a disputed group, a leave waited for a post that its author may not send | 10 of 12 failed, without the pings | |

A limit of two seconds of the link, by the onions' bytes, changed nothing: 48 small onions fit that, and take over twice as long. 1,200 bytes for a group left up to 2.7 s.
