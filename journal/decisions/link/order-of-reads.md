# What a waking worker asks for, and in which order

## Problem
At 0.2.0 the newest 50 came as the second half of 100, behind the groups' posts. A group with twenty posts took three onions. Parts came on three streams whatever the link,
oldest first. [newest-first.md](newest-first.md) has how that came about, and [first-seconds-of-a-link.md](first-seconds-of-a-link.md) what changed beneath the engine at the same time.

Figures are from `swarmpost-lab rehearse`, with the scenario's faults: four seeds, and 15 or 25 workers in each. They are median / p90 / p99 seconds, so a p99 is one worker.
A change to any message moves the simulator's draws, and with them whose mailbox is rehearsed. So only figures in one table's neighbouring rows compare.

## The newest, then what lies behind them
| option | why not |
|---|---|
| 60 in order | the link idles while the backlog is asked for, and any count can be too few, since mail comes while the worker dials |
| the whole backlog newest first | the cursor would stand still until the end. `fetch` would print nothing, a short visit would deliver nothing, and every page would be stored twice |
| the newest, page by page backwards | a stream that breaks leaves a hole among the newest, which the backlog fills last |
| ask for the backlog with the newest, unseen | an onion more for every quiet wake, and two members may differ on where the newest begin |
| **`Latest`: the newest in order, then a second of the link from just behind them** | |

The first page fits the first frame, and says how far back the stream will reach, so the backlog is asked for at once.

I expected to need no margin at all. With 50, the cell's p90 was 55 s: a guard that stops in mid-stream takes the run behind with it, and what was pushed back
then comes with the backlog's last page. So 53 go first, which costs about 0.1 s on `edge`.

## Groups
A group's stream is the same `Latest`, with one post and up to 12 KiB behind it. A subscription whose backlog has joined it is no longer made again. Leases and
look-outs wait until the heads are in. A quiet group's answer was one frame of the least padded size already.

The price is that a live post can find 12 KiB of every other group ahead of it. With the guard's old order, a test's slowest live post took 0.7 to 4.8 s on `geo`, against a limit of 3. So the guard
now serves the group that was fed last first, which needs no clock and tells it nothing new.

| `homecoming-text` | `geo` newest | `edge` newest | cell newest | `edge` everything | `edge` kB down, up | `edge` onions |
|---|---|---|---|---|---|---|
| before | 3.7 / 4.8 / 8.9 | 11.6 / 13.9 / 27 | 26 / 40 / 49 | 48 / 55 / 65 | 626, 97 | 76 |
| `Latest` alone: 50, 3.4 kB behind them, and growing frames | 2.8 / 3.3 / 8.1 | 7.6 / 10.1 / 27 | 16 / 55 / 81 | 45 / 52 / 59 | 583, 76 | 43 |
| 53, with the paced transport and the guard's new order | 2.3 / 3.2 / 8.4 | 3.8 / 5.1 / 21 | 8.9 / 21 / 29 | 44 / 47 / 54 | 571, 72 | 47 |
| and lost reads noticed sooner, and denser text | 2.3 / 3.1 / 4.7 | 4.1 / 5.5 / 7.7 | 8.7 / 17 / 26 | 40 / 44 / 46 | 551, 69 | 36 |

## Not shipped: groups wait on a thin link
I guessed that a paced link would make this needless, since the guard serves the newest first anyway. It did not. The likely causes are acknowledgments that queue behind
twenty requests, and posts that are in the link's queue before a slow member answers; I did not trace which.

| groups are asked for | cell newest | cell everything | cell onions | `edge` newest | `edge` live wait | `edge` send |
|---|---|---|---|---|---|---|
| at once | 8.5 / 16.7 / 22 | 58 / 66 / 77 | 83 | 4.1 / 5.3 / 8.1 | 0.8 / 2.1 / 4.9 | 1.4 / 2.9 / 6.2 |
| after the worker's first page | 8.6 / 17.2 / 22 | 58 / 69 / 77 | 78 | | | |
| after the newest | 6.8 / 10.3 / 21 | 56 / 67 / 77 | 65 | 3.7 / 4.6 / 5.9 | 0.7 / 1.9 / 5.1 | 1.3 / 2.4 / 4.2 |

It suits only a device that polls or syncs. For a follower in 25 groups on `edge`, a post written just after the newest had come took 4.9 s at the median, against a test's limit of 3, as its group was not yet subscribed to.
For polls below 220 kbit/s alone, the cell's newest took 6.7 / 10.3 / 22 s. That is some 25 lines in `Reader::advance`, and came too late for 0.3.0. It is the next thing to do.

## Frames
A frame is of no use until it is whole. They jump from 2 to 16 KiB after 16 KiB, which is in the middle of the newest 50. I tried frames of about an eighth of what has been sent.
With random bodies on `edge` and no faults, the newest went from 5.8 to 5.2 s in `homecoming-crowd`, and stayed at 5.3 in `homecoming-small`. It costs 0.6 kB a stream, by arithmetic. The padding is unchanged.
It is not shipped: one seed of the test of repeated kills then fetched 1.279 mailboxes, against a limit of 1.277. That is probably the draw, but I did not show it. It is worth trying again.

Not done: an item's framing is 20 bytes, of which 16 are its ID. Packing the other four into one would save 0.7% of the heads, and change a stored format.

## Parts
- **Streams follow the link's rate.** One circuit brings at most its window in each round trip across the fleet, so three could not fill 100 Mbit/s. There is now one more for each 400 kB/s, up to 40.
- **Jobs are 512 KiB on every link.** Sizing them to six seconds of the measured rate put a slow download at 1.20 to 1.24 times its floor; fixed, it is 1.17 to 1.22. A cut job loses nothing, so small ones bought only padding.
- **Room is counted in bytes, not jobs.** While heads still come, each job must be twice all before it. So many small files neither take an onion a page, nor leave three tiny jobs to drain in one round trip.
- **A file that is asked for** goes at the groups' priority, and its old job is planned again. Files of up to 16 KiB go next after the backlog.
- Half-arrived parts are stored only on links under 4 Mbit/s.

One run of each on real processes and several machines, with a dev build, as median / worst times the floor. Both `low-orbit` and `geo` were short of cores for a moment.

| | 0.2.0's worst | now | target |
|---|---|---|---|
| `homecoming-fast`, `low-orbit` | 3.5 | 1.47 / 1.58 | 1.4 |
| the same, `town` | 1.36 | 1.13 / 1.30 | 1.25 |
| `homecoming-crowd`, `geo` (p99) | 1.56 | 1.32 / 1.62 | 1.4 |
| the same, `edge` (p99) | 1.91 | 1.37 / 1.73 | 1.7 |

## The gap that is left
| median worker, `homecoming-text` | first frame | its bytes at the link's rate | sum | rehearsed |
|---|---|---|---|---|
| `geo` | 1.7 | 17.1 | 18.8 | 19.0 |
| `edge` | 2.0 | 36.7 | 38.7 | 40.3 |
| the cell, at its mean rate | 3.7 | 48.8 | 52.5 | 58 |

The rest is failover, which half of the workers meet. The cell's newest 50 miss their p99 of 18 s. The worst that I traced was still reading them when its guard paused.

**500 texts on `geo` are not in by 6 s on every seed.** They need 5.2 s, and the seven seeds take 5.15 to 6.6 on the idealised link that the test still uses. On the real transport five took 5.25 to 5.5, and two 7.1 and 8.2: a first request went unanswered, or a late page took 2 s to come again.

**A fast link waits for the device.** A `sync` of 11,700 messages and 139 MB on loopback takes 7.5 s of CPU in a dev build, nearly all on one thread. It made 639 fsyncs, counted before these changes.
The profile is flat: a quarter kernel, a fifth SQLite, a seventh curves. On `low-orbit` the heads take 5.3 s, where the link needs about one, and that is most of its miss. Opening heads on several threads would be next.

**Why 0.2.0 finished later than 0.1.0 in a crowd** was not settled: I ran no pair against 0.1.0. Idle round trips for small files can explain little. With no crowd, 0.2.0's order kept the link busy for 93% of the time on `edge`, and 90% on `geo`,
at a p99 of 1.45. The median is bytes: 1.28 and 1.45 cross for each one written. The tail appears only with the crowd, and is untraced.
