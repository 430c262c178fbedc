# A hot swarm on a starved core

## Problem
With all 52 storage nodes on one core, `hot-group-starved` still collapsed: at 0.2.0 a waking worker's catch-up took 672 s at p99, 69% of fetches failed, and the final drain never ended.
The queue of [storms](storms.md) bounded each turn to a few milliseconds of work, so the guess was that members lacked only cheaper reads. That was wrong.

## The trace
Each node's CPU and counters were sampled every 2 s, with the whole scenario on ten machines.

| share of the storage core | the hot swarm's 6 | the other 46 |
|---|---|---|
| 3 sends a second | 7% | 22% |
| 90 sends a second, before the wake | 12% | 62% |
| in the storm | **9%** | **76%** |

The rest is the kernel's own threads. In the storm every node wants the core, and each gets a sixtieth. So:

1. A hot member's turn of 5 ms lasts about 300 ms, and a frame needs several to come in and be answered.
2. No read index comes back within its 2 s, and once the leader is killed no election ends.
3. The swarm peeled 700 onions a second, refused 150 reads for lack of a quorum and up to 1,800 that had waited 20 s, and served about 65.

## Steps
One run each, so the differences are only indications. Times are from the wake.

| | hot swarm's share | when it served 500 backlogs a second | outcome |
|---|---|---|---|
| before | 9% | not in the 35 s watched | stopped |
| headers opened in jobs, signatures checked together, and the guards' and replicas' cuts | 9% | not in 110 s | stopped |
| and quiet nodes rest | 26% | after 35 s | passed: catch-up 75 s, a post 60 s, a send 21 s at p99; 25% of fetches failed |
| the same, seed 2 | 15 to 24% | after 65 s | stopped at 110 s, still serving |
| and respites, with the replicas' last cuts | 12 to 33% | after 40 s, in fits | the queue was empty at 110 s; stopped in the final check |
| the same, seed 2 | 8 to 16% while sends lasted | after 115 s | the queue was nearly empty at 145 s; stopped |

- **Jobs.** HPKE needs nothing that the member knows, so 16 or more headers go to up to three threads. The onion stays in the queue meanwhile, where `Close`, receipts and the bounds treat it as before.
  Replays are judged afterwards, on the node's thread. At first eight were enough for a job, and ten readers then waited for it and got receipts.
- **Rests.** A thread cannot raise its priority, and cannot lower it for a while only. So a storage node times how late a sleep ends, and past 4 ms it sleeps up to 40 ms after each turn that leaves it idle.
  A hot member is never idle. The first two runs with rests had a threshold of 2 ms; it was raised to keep rests off machines that are merely full.
  The quiet nodes' share fell only from 72% to 58%: most of it is the sends' own work.
- **Respites.** The first two runs with rests lost their first half minute or more to refusing every read that they started. A member whose full turn took 100 ms, while readers lacked a read index, now starts none for a second.
  Holding readers whenever a shard is stale was not built: a healthy member that is cut off must send them elsewhere at once.

Respites did what they were for: refusals for lack of a quorum fell from about 200 a second for half a minute or more to under 50 within 15 s. **But the crowd was served later, not sooner.**
The sends alone took 82% of those machines' core, against 67 and 84% in the two runs before, and the threshold for rests had been raised. Which of these explains it was not separated.

## What is left
The target of 25 s is missed by three to six times. The hot swarm serves about 25 backlogs a second for each percent of the core, so 20,000 in 25 s need a third of it throughout.
The sends leave less than that, and a poll every 30 s from each waker takes some of the rest. While a line is over 20 s long, up to half of the peeling still goes to reads that are then refused.
Cheaper sends, or one process for a host's nodes, come before any cheaper read.

## A cheaper proof
Microseconds for each signature, the best of 300 tries on an AMD EPYC.

| | alone | 2 together | 4 | 16 | 128 |
|---|---|---|---|---|---|
| `ed25519-dalek` with AVX2, which ships | 38, and 5 to parse the key | 32 | 25 | **18** | 18 |
| with AVX-512 IFMA | 25 | 23 | 18 | 13 | 12 |

Sixteen is a turn's share already, so signatures are checked on the node's thread. If one is bad, each is checked alone, so a flood of forgeries costs half as much again as before.
IFMA needs a compiler flag for the whole build, and saves 5 µs of a read's 150. A MAC or a reusable token would save at most the 18 that are left, and would let
the thief of one onion key read mailboxes at that member. Neither was built. Nor were members that only serve reads: on one core they add nothing.

## What a member spends
`swarmpost-lab storm` on idle machines of 8 cores, with three builds in turn. Each figure is the median of three runs, for all five members, idle upkeep included.
The middle column is a draft of the guards' changes. The last also has their final form and the replicas' first cuts, so the member's own gain is not isolated.

| µs | 0.2.0 | without these changes | with them |
|---|---|---|---|
| a waking worker: `--readers 2400` | 1,560 | 1,530 | **920** |
| a reader of 50 posts: `--mailboxes 1 --reads 1 --backlog 50 --bytes 1200` | 1,240 | 1,050 | **610** |
| a push to it: `--pushes 3` | 36 | 24 | 42 (22 to 43) |
| a megabyte: `--readers 100 --mailboxes 20 --reads 1 --backlog 320 --bytes 7000` | 9,500 | 8,700 | 8,500 |

The pushes' figures are 0.15 to 0.3 s of CPU in all, and the guards' moved with them; the rise was not traced.

**Bytes gained almost nothing.** A reply is now encoded once and sealed while it is in the processor's cache, heads share the buffer that read them, and the cache keeps one entry for each job and not for each item.
That took the cache's trees, and a third of the copying, out of the profile. What is left is flat, with AES at 3% and the kernel at a third: a member is woken for each 32 KiB of credit, and a job's thread for each
120 KiB. Larger credits would cut that, but leave less in flight to a fast link. Encoded pages were not cached, since encoding is now the one copy that sealing needs anyway.
