# Storms

## Problem
When 16,000 readers of one group woke, its swarm collapsed and stayed so. A member peeled and checked every onion on arrival, in turns of up to 2.8 s.
Its queue, which stood in the sockets where it could not see it, outgrew the readers' timers. They asked again, and 83% of what it peeled was for readers who had left.
Peers took it for dead, and the planner moved its other shards in mid-storm.

## Options
Prototypes on 0.1.0, with 20,000 workers and 52 storage nodes on one core. One run each, p99 in seconds. They were not kept.

| | catch-up | post | send | failed reads |
|---|---|---|---|---|
| unchanged, three runs | 54 to over 70 | 37 to 71 | 22 to 61 | 293,000 to 396,000 |
| liveness timers five times longer | 59 | 41 | 26 | 318,000 |
| readers wait 8 s and back off | over 70 | 55 | 34 | 191,000 |
| short turns; `Close` cancels | 60 | 36 | 9.1 | 200,000 |
| that, refusing after 0.5 s | 58 | 41 | 3.2 | 220,000 |
| that, with a receipt in place of the refusal | 23 | 14 | 2.4 | 11,000 |
| that, peeling first and serving the hot mailbox last | 21 to 24 | 7 to 10 | 2.3 to 2.9 | 11,000 |

A refusal costs the relays a whole onion, and the reader comes straight back. Only telling it to wait ends the waste. About 9,000 failures come from the scenario's own faults.

## The bottleneck, step by step
1. **Turns with no bound** (92c52d5). Onions now wait in the member's own queue, and a turn takes a fixed number. A count, not a clock, keeps the member a pure state machine.
   - Mailboxes take turns, so nothing has to decide which is hot. One rule bounds every line: it may hold only as much as is left free.
   - The prototype told sends from reads by size. The middle knows its guard's duty, so it now says which is which.
   - Sends get no receipt. Their guard knows the sender, and would learn that the mail is for a busy swarm.
   - A receipt would have spent the middle's salt, and left the next frame 16 bytes short of a padded length, for the guard to see. So the stream starts afresh after it.
   - Peeling sends at the end of the turn, with the reads, failed a send during a leader's clean stop. They are peeled on arrival while the turn's share lasts.
2. **The planner** (8a92671). A minute's average crossed the threshold seconds into a storm. Only the least load of the last five to ten minutes now moves neighbours.
3. **Neighbours with no receipt** (0cdaf09). At first only a read that had itself waited got one. But a neighbour's read is started at once, and then waits for a read index,
   which costs a turn at each of several members. Now all get one while anybody waits, so a receipt does not mark the hot mailbox either.
   The simulator showed this with a first model that charged 10 ms for each reply. That made turns of 2.5 s out of readers who had waited together for a read index, and was replaced by one that
   charges each full turn. Such a turn is bounded only by 256 streams, so a node a hundred times too slow can still look dead.
4. **The echo.** Those who woke together polled together for good.

| onions from 100 simulated workers, 10 to 100 s after waking | in the busiest second | in all | mail waits, by design |
|---|---|---|---|
| polls every 30 s | 100 | 300 | 30 s |
| **polls on a beat of the device's own** | 12 | 300 | 30 s |
| subscriptions | 0 | 0 | a push |

Subscriptions are cheapest for the member, and are the default, but keep a radio awake, so polls stay. The prototype's jitter of ±50% made pollers wait 41 s at p99; the beat only shortens one gap.
Taking the beat from the clock's microseconds failed: every worker got the same one.

## Not built
- **A MAC in place of the signature**, keyed by X25519 between the read key and the member's onion key, would save 39 µs of a read's 100. But whoever stole one onion key could then read
  every mailbox at that member. A signed token for each member has the same flaw, and an onion's second route would see it too.
- **Caching the HPKE public key** saves 7 µs, and needs HPKE put together by hand.
- **Members that only serve reads** must be in the map before the storm, and add nothing without cores of their own.

## What is left
The product was not timed in a storm on a quiet machine. With 5,000 workers on ten cores of one whose load average was 90 to 230, the workers' own processes were the limit: catch-up took
51 s at p99 against 56 s for 0.1.0, with 2.2% of fetches failing against 3.7%. Relays took 31 core-seconds against 18.5, which was not traced. `hot-group-storm.toml` is the scenario to use.

A neighbour still waits for the crowd before it to be peeled, which is about a third of the crowd's own wait. Unsigned reads wait in a mailbox's line like any others.
