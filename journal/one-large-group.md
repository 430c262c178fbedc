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
| A, and no pacing timer with an empty outbox ([patch](one-large-group-timer.patch)) | 3 | 1,460 | 80 | 0.75 / 1.32 |
| A, and the relay never told that a small frame has left (only a bound) | 2 | 1,300; 1,410 | 66; 76, beside 83 | |
| **A, only while data waits its turn**; at a load of 70 to 300, on later code | 3 | **1,230**, beside 1,740 | 79, beside 78 | too noisy |

- Only a crowd gets the larger steps, since they can hold a live message up by 36 ms instead of 12. On `geo` A saves 7% (two runs).
- A's pushes cost 6% more, in all six pairs. The guess was a timer that woke each link for nothing, but removing it showed no gain. So a push keeps the small step.
- What longer naps save is within the noise, and every hop pays for them.
- Telling the relay of drained bytes in steps could save up to 15% of a push. It was left, because the guard's limit on queued bytes would count what had long gone.

## In the whole fleet the swarm is uneven, and not full
In [the third run](whole-fleet.md), the group of 20,000 was the wakers' tail. Of the six busiest members, three had 1,800 to 2,500 reads queued. Their machines were under 10% idle, and two lost 25 to 55% to their hosts.
The other three had at most 70 queued at any sample, and used a fifth of a core, on machines that were 20 to 55% idle. A reader with a receipt stays at its member for up to 20 s.
So more copies would help less than letting such a reader ask a second member once, with the first left open. Refusals would move readers too, but feed the overload when all members are starved. Neither was built.

## Left
Neither CPU target is met, and `fleet-sites` was not run with these changes. The lab cannot drive 0.4.0's relays, so there is no paired ratio to it.
A push is a system call, an acknowledgment and two visits to a connection's state, with no function above 3% outside the kernel.
Copies for reading were not built. They are what a crowd of followers needs when all members are starved, and `open_k30_…` still fails.
