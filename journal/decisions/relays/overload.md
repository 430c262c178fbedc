# Overload that is announced (K31)

## Problem
In the first run of the whole fleet, 10% of fetches failed and ten heard "busy". Relays pushed back by size alone, so saturated middles took 17 s to recover,
and workers took slowness for loss. [Push-back at relays](push-back.md) had found that a shorter queue at the guard, by count, only lost rate.

## How it was measured
`swarmpost-lab surge TIER` holds each node of one tier to a share of a core, finds the peak rate, and offers three times that for 6 s. A request is *prompt* if it is answered,
or told to wait, within a second. The load obeys push-back, and a request that falls due while its link rests counts as told.
Every row is one run on four cores of a machine with a load average of 25 to 400, so only large differences mean anything.
Rows marked † starved the tier by the wall clock, which such a machine distorts. The tool now goes by each process's CPU clock.

| starved | design | prompt, % | share of the peak | p99 of those served, s | normal after, s |
|---|---|---|---|---|---|
| middles | before † | 3.6 | 1.04 | 12.2 | over 5.6 |
| | 1. a window for each middle † | 100 | 1.02 | 1.6 | 0.4 |
| | 2. and one refusal for each link | 99.7 | 0.93 | 1.6 | 1.6 |
| guards | before † | 28 | 1.45 | 7.0 | 4.8 |
| | 1 | 83 | 0.42 | 2.9 | 2.8 |
| | 2 | 5.6 | 0.81 | 16 | over 5.7 |
| | 3. and the lag of the guard's own threads (kept) | 43 | 0.75 | 17 | over 5.6 |
| members, sends | 1 | 99.8 | 0.77 | 1.6 | 0.4 |
| members, polls | 1 | 99.9 | 0.68 | 14 | over 5.7 |

The target is 99%, 0.9 and 3 s. **Middles meet it. Members announce their overload but lose rate, and guards miss it.**

## Decisions
1. **Pings are the credit.** The plan was a new frame with which a middle grants credit. But a middle already answers a ping only after the onions before it, so a late pong measures the queue, with
   no new frame and with middles of any release. It measures the guard's own thread too, and no member. So nothing that the guard then says can depend on a destination.
   A gate that shuts while a pong is late would leave the middle idle for a round trip each time, so it is a window.
2. **Wait at the guard before refusing.** A refusal costs another onion. `Taken` already tells a worker how long to wait, and 0.4.0 obeys it. Links with few onions go first, and then the worker's own priorities.
3. **One refusal makes a link rest.** Design 1 refused all that was on its way, and a starved guard spent its CPU on refusals.
4. **Slow is not lost.** In the fleet no window binds, since a crowd is spread over hundreds of middles. There the guard looks at the 32 onions that left before a late one.
   If most are late too, it sends no spare and extends the worker's wait. A count of recent timeouts was rejected: after a storm, the onions that really were lost would have excused each other.
5. **A poller's late read stays open** beside its retry, as a subscription's did. With answers 1.6 s late, the first is now taken.

## What failed
- A path that grew from no delay to 900 ms was held at 80 onions a second, since the least round trip was never forgotten. It now rises while a pong is late behind little. That takes up to 15 s. Raising it faster was worse, since the window then shrank more slowly. The rows above are from before this was last tuned.
- Pings from 32 unanswered onions on were sent in calm networks too. They now begin where a window could bind.
- The guess that a late pong shows a starved guard was half right. It does not see the other lanes, nor the socket, nor the queue that QUIC keeps at the workers.
  Design 3 sees the lanes. Next would be the age of packets in the socket, and a notice that makes a link rest without a refused onion.
- A saturated guard looked like throttled UDP to the load, which left it for TCP. The lab's loads now have no TCP.

## A starved guard, again
On a quieter machine, with a tenth of a core, design 3 collapsed: tens of thousands of requests had no answer after 20 s. A log of the guard's queues showed why.
Each round of its tasks read 256 packets, but gave the relay only 256 events, and a packet makes two or three. So reading starved the work that would have ended the load, and the rounds stayed too short to count as lag.

| `surge guards --seconds 6` | prompt, % | share of the peak | served, median, s | normal after, s | unanswered |
|---|---|---|---|---|---|
| design 3, three runs | 21 to 46 | 0.29 to 0.36 | 7.4 to 8.9 | over 5.6 | 7,700 to 47,000 |
| 4. a socket that is never emptied counts as lag | 33 | 0.23 | 13.8 | over 5.6 | 0 |
| 4, and 1,024 events a turn | 70 | 0.10 | 6.8 | over 5.6 | 0 |
| 5. 4, and only 32 packets a round while events wait | 66 | 0.37 | 5.8 | over 5.6 | 0 |
| **6. and that lag counts tenfold**, three runs in turn with the first row | 75 to 81 | 0.36 to 0.39 | 2.4 to 3.7 | 3.2 to over 5.6 | 0 |

All three targets are still missed. The peak is measured on 128 links with eight requests each, which share packets. The surge has over 500 links with one at a time, and there the guard read about half as many onions a second.
The first refusals leave after half a second, when the socket already holds seconds of work. A notice to all links at once would stop that sooner.
`storm` did not change. Saturated sends of 11 KiB ran at 10,300 to 16,100 a second before and 7,800 to 18,600 after, in ten runs each beside builds. The medians, 13,200 and 11,500, need a quiet machine.

## Links that come up and are never welcomed
The handshake's last packet and its copy leave together, so a full socket drops both. QUIC repeats it after three round trips, and a queued handshake has measured 1.3 s.
In a test with 5 s of loss after such a handshake, the welcome came 8.5 s after the loss ended. [Repeating the packet](../../experiments/overload-greeting.patch) every 1.5 s made that under 2.5 s.
**It is not in use.** Behind a policer of 8 kbit/s it rescues a QUIC link that is better given up, and one download in `udp_that_works_badly_is_left_for_tcp` took 103 s, not 35.

## Left
- A member still keeps reads for up to 20 s, with receipts, so it recovers slowly. [Refusing them was worse](../storage/storms.md) for a hot group.
- The 8,100 refusals for want of a quorum came again only in [the whole fleet](../testing/whole-fleet.md): starved members gave none for polls. By the code, a read gets one if its read index takes 2 s, or its member has not heard the leader.

## A storm against 0.4.0, on a quiet machine

`storm-and-churn.toml` without its faults, measured for 30 s: 185 nodes and 1,600 waking workers on 32 cores, with files in memory. Release builds of b3769c5 and 866a478b took three turns each.
No promise broke. The lab called some waits partly its own in two runs of 0.4.0 and one of the new code. The [waiting patches](../../checks/left-of-the-growth.md) were not in it.

| median (range) | 0.4.0 | now |
|---|---|---|
| waking catch-up, p99, s | 4.16 (3.93 to 4.28) | **4.79** (4.56 to 4.85) |
| its median, s | 1.67 (1.58 to 1.84) | 1.81 (1.80 to 1.88) |
| newest 50, p99, s | 2.24 (1.99 to 2.63) | **3.25** (3.24 to 3.33) |
| failed fetches | 3.3% (2.9 to 4.3) | 1.7% (1.7 to 1.8) |
| attempts for each send | 1.18 (1.18 to 1.22) | **1.27** (1.26 to 1.28) |
| nodes' CPU, s | 58 (49 to 59) | 62 (61 to 64) |
| nodes' peak memory, GB | 5.2 | **6.3** |

Only the failed fetches improved. The target is 0.6 of the old p99, and this is 1.15.

## Where that regression came from

**The tail was decision 4's.** In a history, reads that met a lost hop took 2.5 to 6 s beside a median of 1.1. There were two causes:

- An excused onion was not looked at again until its announced wait was over, up to 1.5 s after its neighbours had been answered.
- The budget for spares could only be paid off, never saved. A crowd's onions all come before its spares, so a guard had 50 for the whole storm. The rest waited out the worker's timer, which the guard had just lengthened.

`tests/relay/storms.rs` drives the real guard on a simulated clock: 1,800 reads in a second, 4% lost beyond it, 1% of replies lost, and answers that take a fixed time and an exponential queue.
Each cell is the p99 in seconds, and the onions for each read. The model's queue does not grow with the load, which flatters the first row.

| median answer, s | 0.66 | 1.03 | 2.8 |
|---|---|---|---|
| no excuses, as at 0.4.0 | 1.8; 1.35 | 2.5; 1.78 | 4.8; 3.54 |
| decision 4 | 3.6; 1.07 | 5.2; 1.09 | 11.4; 1.14 |
| answers earn spares ahead, alone | 3.1; 1.07 | 4.7; 1.10 | one took over 19 |
| a look after each eighth of its age, alone | 3.3; 1.07 | 5.3; 1.09 | 11.0; 1.13 |
| **both** | 2.4; 1.08 | 3.8; 1.11 | 10.1; 1.20 |
| and the excuse ends at twice the neighbours' third quartile, less their median | 2.1; 1.15 | 3.7; 1.16 | 9.3; 1.25 |
| that, and shorter announced waits | 2.1; 1.15 | 3.5; 1.18 | 9.2; 1.27 |

The last two gain under a tenth, for more onions and more receipts, and were dropped.

**The attempts were mostly the lab's.** It restarts all members at once so that their mail is cold, and since custody that begins an epoch in every shard. Its workers had taken their map before.
So each waker downloaded 8 kB of map, and each first send was refused. With the map taken afterwards, 1.27 attempts became 1.20, in one run each.
Real workers pay the same after a whole swarm has stopped at once: 25 bytes for each such shard, behind their newest mail. That is about 100 kB after a power cut of the whole fleet. By the code, a rolling restart begins no epoch.

**Most of the memory is the lab's program.** Of a member's 38 MB, 26 are pages of the program, which the report counts once for each node. That program has grown since 0.4.0, but its share then was not measured.

## The same storm after the fixes

0.4.0 and `a68302f6` in turn, three runs each on 32 quiet cores, with the first 30 s of `storm-and-churn` and no faults. Two of 0.4.0's runs said that their waits were partly the lab's.

| | 0.4.0 | now |
|---|---|---|
| wakers' catch-up, p99 in s | 5.06, 3.88, 3.89 | 4.39, 3.72, 3.73 |
| their newest 50 | 3.49, 2.25, 2.24 | 2.46, 1.94, 1.88 |
| their median send | 0.82, 0.80, 0.83 | 0.46, 0.47, 0.45 |
| attempts | 1.25, 1.15, 1.22 | 1.10, 1.08, 1.09 |
| failed fetches, % | 8.4, 2.8, 3.4 | 1.7, 1.4, 1.7 |
| nodes' CPU, s | 63, 49, 58 | 59, 50, 45 |
| their memory, GB | 5.2 | 5.6 |

The regression is gone, except for 7% of memory. The target of 0.6 is far off, at 0.96.

## Rests that are booked

[A trial](../../experiments/overload-booked-rests.patch) gave each refused link the next free time to return, so that refusals stay near one onion in 16 however many links there are. It also began to refuse at 30 ms of lag, not 100.
The patch has `surge` dial its links before it starves the guards, without which ten times the load cannot be offered. These are single runs of a release build, each on eight quiet cores.

| | share of the peak | of the rate on the same links | prompt, % | served, median, s | unanswered |
|---|---|---|---|---|---|
| three times: as shipped | 0.48 | 0.75 | 74 | 1.8 | 0 |
| booked | 0.52 | 0.77 | 93 | 0.6 | 0 |
| ten times: as shipped | 0.21 | | 38 | 9.5 | 108,000 |
| booked | 0.26 | | 50 | 10.7 | 72,000 |

On a busy machine a debug build kept 0.68 and 0.32 as shipped, and 0.66 and 0.24 with the trial.
It tells workers sooner, which is worth finishing, but serves hardly more. **It is not in use,** since its effect on read guards is untested. At ten times, a link has dozens of onions on their way before it hears anything, and the guard takes them all. Next would be a small limit on a send link's streams, which grows only while the guard keeps up.

## Where a swamped guard's CPU goes

A log of every packet, pass and onion at a send guard on a tenth of a core showed this, in a debug build. A pass is one turn of a link's task.

| for each reply | at the peak, on 64 links | at ten times, on about 430 |
|---|---|---|
| full packets received | 2.3 to 2.6 | 2 to 5 |
| small ones: acknowledgments and probes | 0.1 | 1 to 3 |
| passes | 0.7 | 3 to 4 |
| calls to send | 0.4 | 2 to 3 |

The profile is flat in both. Reading and opening an onion's packets seems to be about half of its cost, so **no refusal at the guard can be cheap.** Only an onion that never leaves its worker is.
Before a link hears anything it has sent five onions, and each acknowledgment lets five more go. The guard's own lag also makes its pongs late, so it holds onions for the middles, and pays a receipt for each.

**The roofline.** At ten times the load, a guard has as much CPU for each link as 20 onions take at the peak, in a surge of 8 s. A share of 0.9 leaves two of those for everything else, which is about three passes.
Telling a link to rest takes two or three passes, and a link that rests must be told again when it returns. So 0.9 needs one rest that outlasts the surge, and then service cannot be normal 3 s after it. By this estimate the two targets exclude each other at ten times.

[One patch](../../experiments/overload-early-refusals.patch) has these trials, chosen by environment variables. It applies to `66b850fa`, and has `surge` dial its links before it starves the guards.

| | |
|---|---|
| **shared** | A worker's link gives a guard's refusal to all its onions that have yet to leave, unless they are more urgent. It needs nothing new on the wire |
| **booked** | The rests of the last section |
| **line** | The guard empties its socket, and wakes links a few at a time, so that each has gathered packets |
| **long beats** | A guard that stays late stretches its beat up to 300 ms |
| **at once** | A link's own task refuses, in the packet that acknowledges. The worker reads that before it sends more, and a guard that is behind repeats no last packets |

Each cell is the share of the peak, the percent that were prompt, and the p99 of those served in seconds. These are single runs of 6 s of a release build without LTO, five at a time on 32 cores.

| | three times | ten times |
|---|---|---|
| as shipped | **0.63**; 62; 5.9 | a link was given up, and the run ended |
| shared | 0.48; 83; 3.8 | 0.21; 34; 18.7 |
| shared, booked | 0.46; 89; 2.5 | 0.22; 42; 16.8 |
| shared, booked, line | 0.50; 95; 1.7 | 0.31; 54; 8.8 |
| the same, refusing from 200 ms of lag, and never among a turn's first eight onions | 0.49; 92; 2.4 | 0.13; 20; 16.0, and 256 unanswered |
| that, and long beats | 0.70; 45; 5.2 | 0.21; 37; 12.2 |
| long beats with no line | 0.65; 53; 5.0 | 0.25; 26; 13.0 |

The last trial came later, and has only single runs of 4 or 5 s, in a debug build on four cores of a busy machine.

| | three times | ten times |
|---|---|---|
| as shipped, two runs | 0.69 and 0.74; 58 and 65; 5.7 and 4.8 | |
| shared, booked, at once | 0.62; 76; 3.1 | 0.32; 73; 5.9 |
| the same, and line | **0.70; 99; 1.1** | 0.36; 65; 8.9 |
| the same, with a shorter step of the line, an earlier refusal and one lane | | 0.37; 66; 4.5 |

**None is in use, and the target of 0.9 is missed.** Whatever tells workers sooner loses goodput at three times, since resting links leave the guard idle now and then, and return with single onions.
All of them together keep the goodput, and were normal 1.2 s after the surge, which is the design to finish. But that is one run, the line also changes a read guard's storm, and its refusals do not yet spare a waker.

A wrong guess was that long beats alone would restore the peak's batches. Replies come back one by one from different members, and at ten times the intake still took most of the CPU.
