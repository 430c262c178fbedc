# The cost of a send at the members

## Problem
At the fleet's rate a send cost 33 to 37 frames between members, where ten carry it. A saturated one cost more CPU than NATS's. When all of a swarm's disks were slow,
some sends took twelve fsyncs' time.

## Frames
Counted in the replica's simulated cluster: six members, 12 shards, 90 ms round trips, 10 sends a second for a minute. A subscribed member follows two of 64 topics in every shard.
Two frames that leave in one write count once.

| frames between members | idle, a second | for a send | for a send, with subscribers |
|---|---|---|---|
| 0.2.0 | 126 | 32.8 | 36.9 |
| no heartbeat for a member that keeps up; notices and the voters' word ride on other frames | 126 | 18.2 | 19.2 |
| and pulses leave only when their 375 ms are nearly up (not kept) | 90 | 16.2 | 16.4 |

CPU followed far less than frames did. Runs took turns on virtual machines whose speed drifted by a quarter, and the new side also has the relays' naps.

| | 0.2.0 | now | with later pulses |
|---|---|---|---|
| `capacity --bytes 300 --rate 10`: storage nodes, ms a send (two runs) | 6.3, 5.9 | 6.0, 5.6 | 4.9, 4.9 |
| the same as a multiple of the directory's CPU, which takes out the drift | 3.7, 3.7 | 3.2, 3.1 | 2.8, 2.6 |
| `fleet-hundredth` for 40 s, texts only (one run): CPU of storage nodes; of all nodes, s | 14.3; 20.6 | 11.4; 17.8 | 12.3; 19.3 |
| a post's delivery there, median / p99, ms | 441 / 802 | 453 / 829 | 457 / 861 |

So all nodes take 0.86 to 1.0 of 0.2.0's CPU, and **the target of 0.45 is missed**. Six fsyncs, their threads and the relays remain. One process for a host's nodes was not tried.

| choice | what lost, and why |
|---|---|
| A member with readers asks the voters where their logs end | Every pulse listing every shard's last index costs 960 entries a pulse when idle. Trusting the pulse's echo for its age would rest on two clocks |
| The leader is told in advance what each member follows | A flag in the acknowledgment comes after the commit from a far member, and so delays its subscribers |
| A poll waits if the member holds uncommitted mail for that mailbox | The two-second promise allows it not to, but then `fetch` just after `send` finds nothing |
| The new notes have a frame of their own | 0.2.0 drops a frame with an unknown note whole. This way it drops only those, and asks for read indexes, which gets it prompt notices |
| Requests in hand and subscriptions are reviewed at the tick | They woke the node every 20 ms. Not timed alone |

Wrong guesses:
- With no readers, deferring notices alone gave no CPU that could be measured. A notice that was cut became a pulse.
- The voters' word needs no leader, so a member that had lost only the leader kept its subscribers, and would have got them no mail. A test caught it.
- Later pulses made the voters' word too old at 160 ms round trips, and the leader's rounds came back: that is the third column's `fleet-hundredth`. Asking the leader at 1.5 s
  cured it in the simulator, and 100,000 seeds passed. They are left out because their CPU with readers was not measured again, they cut the usual slack before a peer seems dead from 950 ms to 825,
  and by changing the simulator's draws they turned `middles_that_are_down` red, over a fault in the engine that was still open.

One safeguard has no test that fails without it: that the configuration in force is the one of the applied index. It matters only while a snapshot's configuration is ahead of the log.

## Saturation
At 2 KiB the storage nodes' profile is flat: ciphers 18%, fsyncs and their threads about 18%, writes 7%, copying 6%, allocation 5%, and the replica's own logic 3%.

| storage nodes, µs a send of 2 KiB (two runs each, three cores) | 1,000 a second | 2,000 | 3,000 | saturated, on four cores |
|---|---|---|---|---|
| each fsync starts at once | 1,593; 1,527 | 1,012; 997 | 666; 678 | 259; 228 |
| a busy node starts them together every 16 ms | 1,208; 1,272 | 824; 855 | 538; 638 | 271; 223 |

Gathering saves a fifth below saturation, and adds 8 ms to the median at 1,000 a second. At saturation it gains nothing, nor does 32 ms: full turns gather by themselves.
Holding proposals at the leader would also merge writes, but the Raft library sends what is unwritten on every acknowledgment. Each fsync now checks its file with one system call, not three.

Over all nodes a saturated send took 332 to 412 µs at 2 KiB (0.2.0: 324 to 450) and 679 to 694 at 11 KiB (668 to 838). That is 0.70 and 1.27 times the rate of NATS 2.15.1
(0.59 and 1.26), in one run on four cores. **The targets, of 0.43 and 0.5 of the CPU and two and three times NATS, are missed.** No one cost of the members is large enough to close that.

## Slow disks
`stalls` gives one swarm fsyncs of 1.2 s for 25 s. One run each, all with the later pulses:

| send wait of `office`, s | p99 | p99.9 | worst |
|---|---|---|---|
| before | 4.4 | 8.5 | 14.4 |
| a leader allows for the fsync that its entry had to wait for, before it calls itself overtaken | 4.5 | 8.8 | 11.3 |
| and a shard is behind only if commits take 0.5 s longer than two fsyncs | 4.2 | 6.2 | 8.9 |
| target | 3 | | 8 |

After the first five seconds that swarm's sends take 2.2 s at the median and 2.8 at p90, which is two fsyncs. Of the sends over 3 s, a third are in those first seconds, when workers
make five attempts each. **Half go to other swarms.** A guard's timer for the spare route follows the 90th percentile of all its waits, so one slow swarm most likely makes every lost hop cost 4 s.
A cap on that timer would spend the spares on the slow swarm, and was not tried.

Appends still run on the node's thread. The scenario slows only fsyncs, so it does not show what that costs.
