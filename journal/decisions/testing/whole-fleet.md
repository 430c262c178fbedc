# The whole fleet, a second time

## The question that only many machines can answer
`fleet-real` has run once, at 0.4.0: 2,000 nodes and 60,000 workers, of whom 39,800 wake in one second. They took 31 s at p99 against a target of 8, and the run was invalid, since its driver ran late.
Since then guards [push back by delay](../relays/overload.md), and patches make [waking](../storage/waking.md) and [a map's version](../directory/cost-of-a-map-version.md) cheaper.

**With those, what limits the storm, and what slows everybody during a join?** One machine carries a tenth of the nodes and a twenty-fifth of the crowd. That leaves out:

- 600 wakers at each read guard, and ten such guards on one machine;
- 1,800 links at each middle, most of them idle, and a map of 2,000 nodes;
- the 8,100 refusals for want of a quorum, which no smaller storm has shown.

## The smallest cluster that answers it
The targets are stated for nodes on 25 machines of eight cores. One more holds the checker and the directory.
A waker costs the lab about 20 ms, and five of a worker machine's eight cores go to the crowd. On the first run's 24 machines that is 6.6 s of a full thread, which leaves nothing of the target. On 40 it is 4 s.

Each machine notes its CPU, its drops and each node's metrics (`run --metrics`) every 2 s, and five take profiles. The same script ran first on loopback, with a sixty-sixth of the workers.

## The second run
It passed and was valid: the driver was 0.08 s late at p99. A step of a waker waited 88 ms in the worst second, so the lab still calls some of the waits its own. It cost 120 core-hours.

| | 0.4.0 | second run | target |
|---|---|---|---|
| wakers' catch-up, median / p99, s | 21 / 31 | 9.1 / 20.7 | 8 |
| three days on `geo`: newest 50; overview; everything | 27; 58; 168 | 15.9; 40; 157 | 6; 30; 150 |
| `online`'s send wait, p99 | 6.7 | 5.4 | 1.8 |
| its median through the join; the leave, over the calm one | 1.9 | 1.01; 1.11 | 1.1 |
| failed fetches; attempts | 10.3%; 1.25 | 5.5%; 1.18 | 5%; 1.10 |
| CPU for a send; a node's peak memory | 31 ms; 76 MB | 20 ms; 74 MB | 14; 50 |

Outside the storm's 18 s, sends took 0.79 s at the median and 1.55 at p99, with 1.11 attempts. So nearly every miss in time is the storm's.

| machines, in the storm's worst 8 s | busy, % | of which nodes | packets out a second | dropped | real round trip, worst median, ms |
|---|---|---|---|---|---|
| 7 with read guards | 91 to 95 | 52 to 62 | 52,000 to 73,000 | 3 to 7% | 80 to 930 |
| 6 with middles | 79 to 96 | 52 to 60 | 52,000 to 63,000 | 2 to 11% | 60 to 1,080 |
| 7 with send guards | 74 to 91 | 49 to 56 | 37,000 | none | 50 to 180 |
| 5 with members alone | 63 to 77 | 43 to 52 | 24,000 | none | 30 |

Each also has 70 to 80 members. The rest of its time went to the tunnels and to its host. Thirteen machines were full, and everything on them suffered, other people's sends too. Then the overload fed itself:

- **No onion was ever held.** A guard had about 15 on their way to each of 60 middles, and a middle's window is at least 64.
- **Relays took slow peers for dead** 5,600 times in the storm, and dropped their circuits. Each loss had that middle ping all 1,800 members. An onion that took over 0.6 s caused a ping too.
- **All but a few of the 11,000 refusals for want of a quorum** fell in those seconds, in 230 swarms. Members on full machines were late to hear each other. That most likely explains the first run's 8,100.
- Workers left slow guards, which ended 12,000 reads. A waker sent 55 packets to its read guard, where a calm one sends about 20.

## Changes
1. **One window over all of a guard's middles** (`throttle.rs`). The queue then stands at the guard, which knows the priorities, and not in the kernels of full machines. It follows pongs, so it still shows no destination.
   In `tests/relay/crowded_fleet.rs`, 3,600 reads come in a second, and 60 middles share one queue that serves 400 a second.

   | longest wait, s | a text | own newest mail | a group |
   |---|---|---|---|
   | before | 8.4 | 8.4 | 8.4 |
   | a window from the first late pongs on | 6.1 | 4.3 | 8.5 |
   | always a window; it halves in a late round | 0.73 | 1.4 | 9.6 |
   | **always a window; it loses a quarter** | 0.73 | 1.3 | 8.8 |

   The first design was the per-middle one's, and failed: half the crowd is in before the first late pong. Where the fleet has room, the window's growth costs the same crowd up to 0.13 s.
   On real processes, with 3,000 wakers and 64 nodes on two cores of a machine at a load of 140, one run each without and with it: catch-up p99 11.1 and 9.5 s, `geo`'s newest 10.1 and 5.3, `online`'s sends 3.4 and 2.7, failed fetches 8.0 and 5.4%. The median catch-up rose from 4.8 to 5.2.
2. **Silence is judged against the other peers** (`delays.rs`). While most are late, pings and drops wait up to 3 s longer, so a node that really dies in a storm is noticed that much later. The first version put off all pings, and so starved itself of measurements.
3. **A roll call starts with a sample** (`roll_call.rs`): 100 pings for a restart, not 1,800, at each middle. A real cut is known a second later.

## Looked at, and left
- **A calm waker's packets.** A trace shows full packets, one acknowledgment for four or five, and one receipt for each flight of requests. There is nothing large to remove.
  A `mobile` link takes a packet each 3 to 6 ms, so segmentation offload has nothing to join, and `sendmmsg` across links would save system calls but no packets. Not built.
- **A waker's own CPU** is about 12 ms for 27 messages: 16% running queries, 11% compiling each for the first time, 10% opening heads, 7% reports, 6% handshakes. Nothing stands out, and it is a hundredth of the wait.

## The third run
The same machines' sizes, seed and script, and again with LTO, which the release profile lacks. Besides the changes above it had [the spares' fix and a starved guard's](../relays/overload.md), [one-trip sends](../link/one-trip-sends.md),
[headcounts](../storage/headcounts.md) and the members' other savings. **No gain below belongs to one change**, and the hosts stole more time than before. It passed and was valid.

| | second | third | target |
|---|---|---|---|
| wakers' catch-up, median / p99, s | 9.1 / 20.7 | 8.9 / **17.0** | 8 |
| their own newest mail | 2.7 / 14.2 | 3.3 / 8.8 | |
| `geo`: newest 50; overview; everything | 15.9; 40; 157 | **12.7; 36; 152** | 6; 30; 150 |
| `online`'s send wait, median / p99 | 0.82 / 5.4 | 0.46 / 1.2 | 1.8 |
| a post to `online`; to `geo` catching up, p99 | 5.5; 19 | 2.4; 25 | |
| median send in the join; the leave, over the calm one | 1.01; 1.11 | 1.0; 1.04 | 1.1 |
| failed fetches; attempts | 5.5%; 1.18 | 4.4%; 1.094 | 5%; 1.10 |
| reads refused for want of a quorum; of a member; ended with their link | 11,160; 11,368; 12,245 | 391; 1,860; 13,500 | |
| CPU for a send; a node's peak memory | 20 ms; 74 MB | **17 ms; 52 MB** | 14; 50 |

In the storm the middles' machines now sent 34,000 packets a second, dropped none, and added under 40 ms. The read guards' were still 86 to 93% busy, and dropped up to 4%.

**A wrong guess:** that the wakers' tail was one machine, whose host stole 31%. In a sample of one waker in eleven, p99 was 16 to 18 s at every guards' machine.
It is the group of 20,000. Its readers took 11.1 / 17.3 s, and everybody else 7.7 / 12.8. Thousands of reads stood in members' queues, for 5 to 8 s, and that swarm ended only 700 to 2,200 first reads a second, for 5 s after the guards had gone quiet.

## The floor of the storm, on these machines
From the third run's counters, less the calm rate. A waker downloads about 45 kB, over half of it photos, so it needs some 40 packets with its handshake. It got 61, and sent 50.
A read guards' machine was full at 36,000 datagrams out a second, with a third of its time in its tunnels and its host. **So seven such machines need 6.3 s for the packets that must go**, after a first second of handshakes, and 9.6 s for those that went.
The target of 8 s leaves nothing to waste, unless more machines carry reads. At their peaks the read guards used 16 cores, the send guards 11 and the middles 7.6, on 7, 7 and 6 machines.

Three things were wrong in the earlier reading of that run:

- **A large group's reader cost 3.4 onions, not one**, and they went in a row. [That entry](../storage/one-large-group.md#one-request-and-a-second-member) has the changes.
- **Send guards have little to spare at first.** The wakers bring 29,000 sends in their outboxes.
- **Groups wait for the worker's own mail only on a thin link.** But a handshake that queued for 400 ms makes any link pass for one. It was left, since a full guard serves them in that order anyway.

Two more changes followed:

4. **Further relay hosts were dealt 4 : 3 : 2**, once each duty had four ([patch](../../experiments/whole-fleet-duties.patch)). It was taken back after the fourth run.
   A network's first duties follow from its file, and no host may ever change duty, so this needs a new line in that file. Six new hosts also no longer make two of each duty, which a test of replacing all relays found.
5. **A held onion is no pause in a download.** Once its own mail had come, a worker took silence on its groups for a download that had stopped, though the guard had said that it held them. It probed and knocked until they came.
   In the simulator it now sends nothing in 7 s of that, not 2.6 kB. On 3,000 real wakers at a load average of 400, five in six rounds of probes had another cause: a guard that was late with its welcome or its acknowledgment. There the change showed no gain.

For any run, set `net.core.rmem_max` and `wmem_max` to 8 MiB or more.

## The question for `fleet-sites`
When one site of five burns in the middle of the storm, 400 nodes are replaced at once while 60,000 read one group. Is any saved mail lost, how long do workers wait, and does repair starve mail?
One machine holds neither 2,000 nodes nor that many readers. The machines are those of `fleet-real`.

## `fleet-sites`, the first time
On the third run's build. **No saved mail was lost and no promise broke**, and all 963,957 sends were acknowledged. The run was invalid, since one process of workers ran 1.9 s late: some were full, and their hosts stole up to 56%.

| s | median | p99 |
|---|---|---|
| wakers' catch-up; their own newest mail | 30.7; 5.0 | 57.7; 20.7 |
| a post to `online` | 0.72 | 19.7 |
| `online`'s sends: before; in the fire's 2 s; 10 s later; during repair | 0.56; 2.2; 0.70; 0.56 | 1.2; 10.6; 4.5; 1.5 |

Repair starved nothing. It began after 60 s and copied 1.3 GB, nearly all within 30 s. But **the large group's swarm collapsed for 40 s**, and went 8.6 s without an acknowledgment.
It had 157,000 of the 158,000 refusals for want of a quorum. [Its entry](../storage/one-large-group.md#the-swarm-that-collapsed) has the two bugs behind that.

## The question for the fourth run
With changes 4 and 5 and those to the large group, does the wakers' p99 come down to what the read guards' machines allow, and do fewer machines of send guards and middles still keep sends under 1.8 s?
On one machine all duties share the same cores, so it cannot say. The build has the release profile as users get it.

## The fourth run: worse, and it failed
One worker [never finished a photo](../../bugs/N1300-lost-request-on-tcp-never-times-out.md), by an older bug. The build also had sketches, which add to each photo.

| | third | fourth |
|---|---|---|
| machines with read guards; send guards; middles | 7; 7; 6 | 9; 7; 4 |
| wakers' catch-up, median / p99, s | 8.9 / 17.0 | 12.5 / 23.9 |
| `online`'s send wait, p99 | 1.2 | 5.1 |
| CPU for a send; a node's peak memory | 17 ms; 52 MB | 20 ms; 51 MB |
| a first read of the large group; of others, at the 90th percentile, s | 10.0; 5.6 | 10.7; 10.3 |
| the longest queue at one of its members; onions that each peeled in 18 s | 2,500; 8,000 | 147; 3,000 |
| datagrams into a read guards' machine, a second: at the peak; 4 s later | 42,000; 23,000 | 27,000; 7,000 |

**The large group is no longer the tail. But the middles became the limit.** The deal was meant to be 9, 6 and 5, as it is with sites; without, a tie fell the other way, which no test had looked at.
Three of the four middles' machines moved 55 MB a second each way and dropped packets. The fourth lost 33 to 43% to its host, and had round trips of seconds for most of a minute. With a quarter of all onions through it, one send in ten took over 3 s.
**A wrong guess:** that a middle's cores measure its load. Its machine carries every byte twice, and the tunnels' time is in no node's count. So the duties stay even. The run cannot tell how much of the harm was that one host's.

## The question for the fifth run
With even duties again and that bug fixed, does every catch-up end, and what do the large group's changes take off the wakers' p99?

## The fifth run
It passed and was valid, on the release profile with thin LTO. It also had sketches, and the latest changes to workers' links, so again no gain belongs to one change.

| | third | fifth | target |
|---|---|---|---|
| wakers' catch-up, median / p99, s | 8.9 / 17.0 | 7.2 / **11.3** | 8 |
| their own newest mail; all their text, p99 | 8.8; 17.0 | 6.1; 9.8 | |
| a first read of the large group; of others, p99 | 14.5; 8.6 | 9.2; 7.9 | |
| `geo`: newest 50; overview; everything | 12.7; 36; 152 | **8.2; 31; 168** | 6; 30; 150 |
| `online`: a send; a post, p99 | 1.2; 2.4 | 1.2; 1.6 | 1.8 |
| median send in the join; the leave, over that just before | 1.0; 1.04 | 0.99; 1.04 | 1.1 |
| failed fetches; attempts | 4.4%; 1.094 | 4.7%; 1.099 | 5%; 1.10 |
| reads refused for want of a quorum; ended with their link | 391; 13,500 | 162; 8,437 | |
| a swarm's longest time with no acknowledgment, s | 1.2 | 2.7 | |
| CPU for a send; a node's peak memory | 17 ms; 52 MB | **18 ms; 52 MB** | 14; 50 |

No member of the large group had over 133 reads queued. The read guards' machines were 84 to 91% busy, so they are the limit, at about 1.5 times the floor above.
`geo`'s everything rose by about what sketches add. The rise in CPU was not traced: the third run had fat LTO, and 8% fewer bytes between nodes. Nor were the 2.7 s, though one host stole up to 62%.

## Next, best first
1. **A slow middle keeps its share.** Only a slow site is avoided, and a guard's one window shrinks for all middles when some are late.
2. **The first four seconds.** Each waker still sends six datagrams a second then, with few replies. By the small run they are probes and knocks at guards that are late with a welcome, and one waker in six leaves its guard. A guard could say that it is crowded.
3. **Members are about four fifths of the CPU**, and half of theirs is the kernel's, mostly for wakings.
4. **The crowd's polls come in waves**, from 2,500 to 12,000 a second, since their beat covers only half an interval. They have no spare, so they are most of the failed fetches.
5. A read with no proof after 2 s is still refused, though its shard has a leader. That was at most 391 reads of the third run's two million.

## The question for the run with staff
What do 40,000 enrolled staff wait, when all of them read all-staff and the book from two swarms, and where does that time go? A twentieth of the crowd puts a twentieth of the load on those swarms, so only the whole crowd can say.
The smallest cluster has a machine of eight cores for each of the 20 relay hosts, 18 for the members, 32 for workers, and one for the checker and the directory.

It has [its own entry](where-the-time-goes.md).
