# One state and one probe for each obstacle

**The problem.** Each piece of work had its own back-off, in 26 fields. The budget had nine kinds of loan, each sized to fit alone, and followers had scouts, rounds and favours on top.
About 37 bugs came from how these met. A follower polled every dead swarm every 3.9 s, which took 0.7 of the hour's 1 MB, so four faults passed the budget
([N520](../../bugs/N520-loans-pass-the-budget.md), [K28](../../bugs/K28-restarting-guards.md)) and others starved ([N1122](../../bugs/N1122-sender-waits-after-a-hang.md), [K49](../../bugs/K49-refused-batch-stalls.md)).

**The decision.** The middles, each swarm and each mailbox are `Up`, or `Down` until a `next_try`. Work that has failed waits on the obstacle, and one piece goes as its probe.
A failure, push-back and word from the guard are three ways to set `next_try`. The end of an outage is pushed to a follower, which then need not poll.

Kilobytes in the hour after the first minute, from `floods.rs` in the simulator. One seed each.

| fault | before | after | what gained it |
|---|---|---|---|
| a swarm has no quorum | 741 | 252 | the watch |
| the same, on TCP, with ten groups and mail to send | 964 | 548 | the watch |
| four swarms are down | 2,538 | 620 | the watch |
| the middles are down: UDP and no mail; TCP and mail | 743; 991 | 171; 685 | the watch |
| every relay is frozen, on TCP | 3,104 | 494 | rings |
| every relay is frozen, on UDP | 718 | 787 | rings cost more than knocks |
| every relay is dead; the link is down | 619; 647 | 607; 635 | nothing: these are knocks |
| links are cut every second | 4,517 | 2,631 | not traced, and still over |
| guards restart, 60 groups: the first minute | 669 | 212 | the guard's age |

The obstacles and the watch were built together, so the obstacles' own gain in bytes is not known. By arithmetic it is none for one follower: a probe every 3.9 s costs what a round did.
They show in a unit test, where 200 pieces of work cost under 40 more tries in an hour than one does.

The catch-up is as it was. These are p99 in seconds, before and after, from `rehearse` on eight seeds of 25 workers. Each rests on two workers, or on one send in the last three rows.

| | newest 50 | everything | a send meanwhile |
|---|---|---|---|
| `geo` | 5.4, 5.5 | 27.4, 27.9 | 5.0, 5.6 |
| `edge` | 7.6, 6.6 | 52.0, 50.7 | 6.9, 6.6 |
| `crowded-cell` | 26.7, 25.9 | 79.6, 80.9 | 13.3, 12.8 |
| `flapping` | 23.8, 21.9 | 91.0, 72.5 | 22.2, 24.1 |
| `throttled` | 13.4, 12.2 | 66.3, 63.4 | 14.6, 11.8 |
| `awful` | 27.1, 21.1 | 44.7, 45.5 | 25.5, 18.4 |

## How a follower learns that an outage is over

| option | outcome |
|---|---|
| The middle holds the read until the swarm is back | Not built. A middle that is itself cut off would hold it for good. It cannot tell a follower from a `fetch` that wants its refusal |
| The guard tells every link of every return | Not built. That is 50,000 packets for each flap of a middle, just when a guard is overloaded |
| The word names the swarm, or the middle that reaches it | Not built. A guard could name swarms in turn and see who reacts, and a lying middle could draw the paths |
| **The follower asks, by an onion with no route** | Kept. It needs no new frame and no feature level: an old guard answers `NoRoute`, and a middle promises in a spare byte. The open stream also brings the guard's pulses, without which a slow poll would miss its death |

One middle's word may be its own trouble, so four probes must bring the promise, each by a middle that has not yet given it. A probe a minute remains, against relays that lie.

## What went wrong on the way

- **Each newcomer reopened the obstacle.** A broadcast to a hung swarm then went out whole, and held up other mail. A newcomer now only restarts the growth of the gaps.
- **A watch on a hampered TCP link got the guard convicted,** again and again: 349 kB over the bound in six minutes. The probe for a missed pulse was sent only on a link with no trouble at all.
- **The simulator passed, and real processes spent 626 kB.** `fetch --follow` began a new fetch after each lost link, which asked for every group and forgot every failure. It now does so only after 10 s without a link.
- **A part that the budget put off forgot that its probe had been answered,** and an upload stood still for over 200 s after a spell of cuts. Only a script on real processes showed it. It now moves in 26 s.
- **That it would be shorter.** `retry.rs` and `budget.rs` had 1,003 lines, and their successors have more. Loans, scouts, rounds and favours are gone, and so is the debt that kept quick retries to a fifth of successes.

## What is left

- The guard's state is still `Dialler` and the tables in `context.rs`. Its loans became one promised time, but `held`, `passed_over`, `parked` and `tried` are not one enum.
- One shard without a quorum, in a swarm that has others, is not announced, and its followers probe every 1.3 s. By arithmetic that is over 2 MB an hour, as it was.
  A member would have to tell the middles when any shard regains a quorum, and say in its refusal that it will.
- A member that keeps restarting in a dead swarm ends every watch each time, and each waiting follower then makes a few probes for each of its dead swarms. That is not measured.
- A guard that serves thousands of waiting followers sets them off together. Their probes are spread only by their links.
