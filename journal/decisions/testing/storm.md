# A lab that shows a storm, and where its time goes

## What the lab missed

It passed runs in which followers waited half a minute, since it tested the five seconds only for fetches. A storm also needed an outside script to starve the guards, because a waker costs the lab over ten times what it costs its guard.

| added | why so |
|---|---|
| The five seconds for followers | It judges only steady workers, since the history does not record a link's outages. Two dead nodes excuse nothing, as the promise says. It failed on 0.6.0 in five of six storms |
| `read_guard_cpu`, `relay_cores` | One thread stops the read guards whenever they have used their share. `surge` uses the same code |
| Packets for each spell | Counted in the emulated link, so that they are the same for any release |
| `changed` for a group | Each member then finds a new record and key, as staff do after days away. No storm has been timed with it |
| `share_on_same_links` in `surge` | The old yardstick was the rate on a few busy links, which no guard reaches on many. At three times their rate, send guards keep 0.33 to 0.48 by the old and 0.56 to 0.70 by the new, in three runs. So the yardstick explains only part of the miss, and appointments do not touch send guards |

A first storm of 400 wakers on 0.08 of a core failed 22% of its fetches, and yet no follower waited over 2.7 s. The promise broke only with twice the crowd on less CPU.

[Staff in the lab](staff-in-the-lab.md) came later.

## Where the time goes

One run of `storm-one-machine` with [appointments](../relays/appointments.md), the middle one of three, by `bench/storm`. It had 2,400 wakers, 360 followers and 120 nodes on 32 cores. That is a sixteenth of the fleet's crowd, and the largest that one machine carries.

| | |
|---|---|
| took | 7.5 s at the median, 13.3 s at p99 and 15.1 s for the last |
| the limit | About 8 s for the last. An earlier fit has a guard spend 0.62 ms on a link, 0.037 on an onion and 0.013 on a kB. Seven mailboxes and 74 kB, at the floor's one onion each, make 1.8 ms, and 2,400 of those take 8.2 s on 0.54 of a core. A calm network takes 3.2 s at p99 |

| phase, in seconds after waking | half | 90% | last | 0.6.0 |
|---|---|---|---|---|
| the read link is up | 5.5 | 10.3 | 12.1 | 0.8, 2.7, 12.6 |
| the first message is stored | 6.2 | 10.8 | 12.5 | 4.5, 14.4, 27.1 |
| all text | 7.2 | 11.5 | 15.1 | 16.3, 22.6, 30.7 |
| everything | 7.5 | 11.7 | 15.1 | 19.5, 23.4, 30.7 |

| until the 90%, measured | computing, in cores | in the kernel, mostly sending | of |
|---|---|---|---|
| read guards | 0.31 | 0.23 | 0.54: **never idle** |
| send guards and middles | 0.45 | 0.22 | about 2.5 |
| storage nodes and the directory | 2.06 | 1.10 | about 6 |
| the lab's workers and checker | 5.92 | 0.54 | 23 |

Time on disk was not measured apart. The mail is in the page cache in this scenario.
The first 90% of wakers took 7.05 s on average. They waited in line for 63% of that, and spent 2.6 s fetching, where the median on a calm network is 1.0 s.

| | link up | done | kB | failed fetches |
|---|---|---|---|---|
| the first 90% | 4.5 | 7.1 | 74 | 0.25 |
| the last 10% | 10.9 | 12.6 | 79 | 0.39 |
| the last 1% | 10.9 | 14.0 | 85 | 1.17 |

**The last were last because they waited for others:** they stood at the end of the line, and had no more mail. The last 1% also lost a request on a hop, and waited for its timer.

The guards are busy, so each waker must cost them less. They spent about 6.3 core-seconds until the 90%, or 2.9 ms for each waker, followers' traffic included. That is 1.6 times the fit, and 43% of it is in the kernel.
So fuller packets come next, and then fewer onions. A spare route for polls would cut the last 1%.
