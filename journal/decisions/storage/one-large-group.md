# One group for everybody

**Problem.** K30: when a large group's readers wake together, a post is late for those who are online. The targets were 3 s for 99% of them in `fleet-sites`,
0.4 of 0.4.0's CPU for such a reader, and 0.6 for a push. The plan was to do shared work once at the members, and then to add copies that only serve reads.

## The plan was wrong about where the CPU goes
`swarmpost-lab storm --mailboxes 1 --reads 1 --backlog 50 --bytes 1100 --pushes 20`, with 3,000 readers at 1,500 a second, under `perf`. One run, on a busy machine.

| µs | guard | middles | members | of the members': building and encoding pages |
|---|---|---|---|---|
| a reader of 50 posts | 1,740 | 240 | 470 | 7% |
| a push | 76 | 6 | 10 | 10% |

The last column counts samples by symbol, so it leaves out the pages' part of copying and allocation, which are under 10% in all. So **a perfect cache of pages would save 1 to 3% of either**, and
none was built. The disk's reads, the [proof of freshness](headcounts.md) and the parsing of the group's key are shared already. What is left is for one reader alone: its
onion, its signature, its own seals at two hops, and above all its QUIC link. Two fifths of the guard's time is in the kernel, and on loopback that includes waking the receiver.

## And about why a post is late
`hot-group-starved` with a quarter of its workers, 30 nodes and 40 s, once, before these changes: a post reached those online in 5.4 s at the median. But the one follower whose history was read had each post
of the storm within half a second of its author hearing that it was saved. **The wait was the author's send**, which took 5 to 10 s for those who had just woken. Four authors in five are such.
The lab was short of CPU, so the size of that wait means little. A large run should split a post's delivery at its acknowledgment before it blames the swarm.

## Pushes first
A member had one queue for all streams that had something to say, so a post waited behind every backlog that had credit. Subscriptions now have their own, which goes first, and leaves others an eighth of each turn.
In the member's `storms` tests, with turns of 50 ms:

| s | one queue | pushes first | **and an eighth kept** |
|---|---|---|---|
| a post, behind 80 backlogs of 512 KiB | 2.0 | 0.10 | 0.10 |
| a neighbour's read, behind a post to 4,000 | 0.85 | 0.85 | 0.10 |

It saves no CPU. A backlog under 192 KiB needs no credit, and so queues only while it waits for a proof: the scenarios' groups should gain much less.

## At the guard
The same `storm` with 2,000 readers at 1,000 a second, on `mobile`, without LTO, in turn, at a load average of 30 to 55. Medians of the guard's CPU; identical runs differ by up to a fifth.

| | runs | reader, µs | push, µs | catch-up p50 / p99, s |
|---|---|---|---|---|
| before | 6 | 1,850 | 74 | 0.73 / 1.26 |
| A: steps three times as large while a lane serves a crowd | 6 | 1,350 | 79 | 0.77 / 1.29 |
| five times | 3 | 1,320 | 79 | 0.82 / 1.37 |
| A, and naps of 5 ms | 2 | 1,030; 1,320 | 72; 83 | 0.97 / 1.6 |
| A, and no pacing timer with an empty outbox ([patch](../../experiments/one-large-group-timer.patch)) | 3 | 1,460 | 80 | 0.75 / 1.32 |
| A, and the relay never told that a small frame has left (only a bound) | 2 | 1,300; 1,410 | 66; 76, beside 83 | |
| **A, only while data waits its turn**; at a load of 70 to 300, on later code | 3 | **1,230**, beside 1,740 | 79, beside 78 | too noisy |

- Only a crowd gets the larger steps, since they can hold a live message up by 36 ms instead of 12. On `geo` A saves 7% (two runs).
- A's pushes cost 6% more, in all six pairs. The guess was a timer that woke each link for nothing, but removing it showed no gain. So a push keeps the small step.
- What longer naps save is within the noise, and every hop pays for them.
- Telling the relay of drained bytes in steps could save up to 15% of a push. It was left, because the guard's limit on queued bytes would count what had long gone.

## In the whole fleet the swarm is uneven, and not full
In [the third run](../testing/whole-fleet.md), the group of 20,000 was the wakers' tail. Of the six busiest members, three had 1,800 to 2,500 reads queued. Their machines were under 10% idle, and two lost 25 to 55% to their hosts.
The other three had at most 70 queued at any sample, and used a fifth of a core, on machines that were 20 to 55% idle. A reader with a receipt stays at its member for up to 20 s.
So more copies would help less than letting such a reader ask a second member once, with the first left open. Refusals would move readers too, but feed the overload when all members are starved.

## One request, and a second member
Each of those members had peeled 7,500 onions for 2,200 wakers. Fifty posts are 37 kB, and a first read brought 12. The rest took a second request, and a third then sought the end again.
Each stood in the guard's line anew and drew a member anew, so seven readers in eight met a slow one.

| change | alone, in the simulator | price |
|---|---|---|
| A poller with under eight groups asks for up to 48 KiB, by its link's rate | 40 long posts take one onion, not four | Its own backlog starts up to a second later for each such group. Followers keep 12 KiB, since live posts wait behind it |
| A reader that has been queued for 1.5 s asks one other member, and keeps its place | With one member of five 14 s behind, every reader is served within 3 s, not 9.4 | If all are behind, one more onion to peel. Nobody asks a third |
| Behind 32 peeled reads, a member peels only every 40 ms | Under 20 of 100 turns peel, not 92 | A neighbour's read waits up to 40 ms more |
| A device keeps the group's authors in memory, and reads the roll in one pass | Not timed. Decoding and decrypting their 600 kB for each page was up to a fifth of the workers' CPU in `fleet-sites`, and the roll 6% of the storm's | 600 kB of memory |

The third row is why those members were busy for 85% of the time on a fifth of a core. Every turn that peels writes to the replay record, the lab's cheap disk has no cache, and a turn starts 16 reads.
Writing that record late would have saved more, but a killed member could then open an onion twice.

## The swarm that collapsed
In [`fleet-sites`](../testing/whole-fleet.md#fleet-sites-the-first-time) the four members that the fire left peeled about 400,000 onions for 50,000 readers. For 10 s they served no item, and refused 2,400 reads a second each.
The first guess was starvation. But they had half a core, and **one after another they stood still, for 2 to 9 s, at no CPU**, while their memory rose by 12 to 28 MB.

1. **Look-ups read the group's record.** It is one row of the index, of up to 16 MB, near the start of its shard. A look at the end of the shard before it read on into that block, which is too large for the cache. A leader makes such looks on its own thread, for sends.
   In a test, a few of them read 58.7 MB, which is 4.9 s of that disk. A row of 16 KiB now ends the block before the mailboxes, and they read under 0.1 MB. Earlier releases pass over it.
   The run's own stalls were not traced, but fit this in length and in memory. A checkpoint has the record too, and is now written in pieces.
   Cutting the row into pieces would also shorten a batch's one long write, but needs a new format and a way to delete old pieces.
2. **A leader that kept stalling kept the lead.** A stall of 1.1 s is just short of the silence after which it is replaced, and after a longer one it was handed its shards back. A node that has stood still three times in 15 s now declines to lead.
   In the simulator, with one member gone and a leader that stalls for 1.1 s at a time, the others saved none of 40 sends within 0.8 s, and ended 8 reads. Now they save all and end 39.


## Left
Neither CPU target is met, and `fleet-sites` has not run since those two were fixed. The lab cannot drive 0.4.0's relays, so there is no paired ratio to it.
A push is a system call, an acknowledgment and two visits to a connection's state, with no function above 3% outside the kernel.
Copies for reading were not built. They are what a crowd of followers needs when all members are starved, and `open_k30_…` still fails.
