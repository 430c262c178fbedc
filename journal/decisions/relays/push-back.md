# Push-back at relays

## Problem
Past saturation, sends waited for seconds and nothing refused them. Timers inside a member showed that of a median wait of 2.1 s, 0.1 s was spent there. The queue stands in
front of the member, which cannot see it, and by the time it could say "busy" three quarters of the send's CPU is spent.

## Options
All runs are `swarmpost-lab capacity --bytes 2048`, on a machine with a load average of 30 to 60 from other work. The load never backs off, as real workers would.

With the members as the limit (all five held to one core with `taskset`, `--rate 14000`), two runs each:

| | saved a second | p99 wait | sends that never left the sender |
|---|---|---|---|
| only members push back | 6,466 and 7,342 | 4.4 and 5.3 s | 32,531 and 45,440 |
| **a middle also does, once a member has left 32 onions unanswered for a second** | 9,295 and 7,589 | 1.6 and 2.1 s | none |

With the relays as the limit (`--overload 3`):

| a guard's unanswered onions | share of the peak rate | median wait |
|---|---|---|
| **32,768** (three runs) | 0.99 to 1.14 | 1.7 to 2.1 s |
| 4,096, half a second of its work (commit `b064baf`; one run, in which one link got no answer for 10 s) | 0.82 | 2.3 s |

The middle is the one hop that knows the member and comes before its costly work, so it can shed one swarm and leave the others alone. It counts overdue onions, and not the age of
the oldest, because a single lost one must not close a member off.

A review found that the first version's "busy" on a spare route beat the real answer on the first route, so that a saved send was asked for again. The load above has one route, and could not
show it. Spares are now marked, and dropped in silence.

## Wrong guess
That a shorter queue at the guard would give quick refusals. A guard short of CPU reads its socket late, QUIC slows its senders, and the queue forms at the workers, where each
holds only its own mail. Refusing costs the guard the same packets as serving. So overloaded relays still give long waits and no refusals, with bounded memory and no loss of rate.

## Left as it is
A dropped spare looks open to the guard. If the first route then dies, the guard does not report the request lost, and the worker waits for its own timer.
Answering the spare with a reset would end that wait, but a reset is not sealed: the guard would learn that this worker's member is overloaded, which hints at its swarm.
