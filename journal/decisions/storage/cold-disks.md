# Serving from a cold, cheap disk

## Problem
Catch-up had only been timed from memory. In the fleet, ten members share a small machine and one disk, so waiting mail is cold. A mailbox's
messages lie far apart in the log, and each was one blocking read on the node's only thread. With 300 operations a second, twenty returning workers
kept a swarm from acknowledging any send for 78 s.

## What was built and compared
`scenarios/cold-disks.toml`, one run each, in release builds on a shared machine at a load of 100 to 1,000. Every check passed in each.

| p99 unless it says otherwise | 0.1.0, `dcf1e50` | newest main before this, `45202b7` | reads as jobs, `3910f79` | and files of heads, `736f031` | the same, no limit |
|---|---|---|---|---|---|
| newest 50, s | 136 | 145 | 3.0 | 1.1 | 2.1 |
| text, s (median) | 100 (91) | 116 (97) | 32 (20) | 17.6 (13.3) | 29.7 (17.9) |
| everything, s | 136 | 145 | 95 | 90 | 94 |
| others' send wait, s (median) | 96 (39) | 101 (40) | 1.8 (0.44) | 1.5 (0.36) | 2.1 (0.33) |
| longest with no acknowledgment, s | 78 | 73 | 0.6 | 0.6 | 0.7 |
| failed fetches | 10.4% | 10.0% | 0.05% | none | 0.04% |

The run with no limit was slower than the one with it, so the machine's noise is as large as the differences among the last three columns. The newest
50 also gain from the client's asking for them first, which came between the second column and the third. The third was built just before that commit's
last fix, to the cutting of frames, and without the queue for onions (`92c52d5`) that the last two have.

Counts have no such noise. These are from the member's `depth` example, with 540,000 heads of 512 bytes in 200 mailboxes, and no parts between them:

| | reads as jobs | and files of heads |
|---|---|---|
| 50 heads: reads, MB | 14, 0.57 | 5, 0.09 |
| 2,500 heads: reads, MB | 302, 20.7 | 26, 1.4 |
| peak memory, MB | 64 | 93 |
| disk, MB | 328 of log, 24 of index | and 277 of heads |

That log flatters jobs alone: with no parts in it, a mailbox's heads are close enough to join. Jobs end the stall, and the files end the cost, so both stay.

## Layouts that were not built
A model outside the product compared these, with the fleet's sizes at full depth. They have no commits.

| | operations for 2,500 heads | why not |
|---|---|---|
| the log, a read for each | 2,314 | |
| the log, with near reads joined | 1,671 | saves a quarter. It is kept for parts, and as the fallback |
| heads inside the index | 35 | the largest merge writes 821 MB, and a departing shard moves 4.4 GB |
| heads and parts in two logs | 380 | reads 30 MB to deliver 2, and recovery must interleave them |
| a file of heads for each segment | 87 | twice the operations, for less memory |
| **a file for each index batch** | 39 | |

## Choices
- **A job fills a cache, and decides nothing.** Handing a job the whole reply would have needed a rule for each thing that can happen meanwhile. Under one ledger,
  a number's slot and body never change, and what the index says of an ID holds until the next batch, so those are the keys.
- **The queue holds streams, not reads.** A stream works out what it lacks when its turn comes, so a group's readers share what the first of them read.
- **A stream keeps its turn until it has a reply.** Otherwise, with many readers, each one's slots could be pushed out of the cache before it got to read the bodies.
- **A job never declares damage.** It cannot tell that from a cut or a compaction that overtook it. One read on the thread does, by the rules that the log already had.
- **Fsyncs come first by a cap on jobs**, four or two. Stopping reads during fsyncs would starve readers on a busy member. Other caps were not compared.
- **Files of heads are not synced.** A power cut costs only speed, for one batch's mail.

## What went wrong
Sending what a stream had whenever it paused for the disk padded each short frame: 641 kB for a backlog that needs under 560. A paused stream now sends only full frames.

## Still open
- Appends, the scrub, replays, repairs, and the index's look-ups for sends, drops and expiry still wait for the disk on the thread. The lab charges a write to
  the thread that makes it, where a kernel would buffer it.
- A crash replayed up to 256 MiB. See [checkpoints](#checkpoints).
- A store from 0.1.0 is not served until its index is rebuilt.
- A spoiled file of heads is not written again until the index is.

## Checkpoints
A crash replayed up to 256 MiB. Smaller batches would scatter each mailbox's heads, and merge the index thirty times as often. Rows with no heads, rewritten later, would need runs of slots that overlap.
So between batches one file holds what the rows lack, at about 50 bytes an item. It names the batch that it follows, and is ignored after any other.

The `depth` example was given 18,000 messages of 11,400 bytes, and restarted without a clean stop. It read 44 MB with the checkpoint, and 130 MB with that file deleted.
What is left is nearly all the logs' own recovery, which scans the last segment of each of twelve shards: 48 MB on average, or 4 s of a cheap disk, and twice that at worst. Smaller segments would cut it, and were not tried.

The price is that the heads which were in memory never reach a file of heads. After the restart 50 of them took 33 reads, where a file takes 5. `cold-disks` was unchanged, in one run on several machines:
1.45 s at p99 for the newest 50 against 1.64 s at 0.2.0, and 78 s for everything in both.
