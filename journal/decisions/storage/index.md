# The index: sorted batches, and no trust

## Problem
A member must find a mailbox's nth message, and say whether an ID is known, among 2.3 million messages, in 256 MB and within 3 s of a
restart, for a few microseconds a message on each of five replicas. An earlier study chose fjall, written one row at a time (11 µs a
message at that depth, by its figures).

## Options
Three million 128-byte items into 200 mailboxes, release build, CPU of the whole process with merges. One run each, on a shared machine.

| | CPU for each item | peak memory | reopening |
|---|---|---|---|
| Two rows an item through fjall's journal, 64 items a batch, 8 MiB memtable | 5.9 µs | 648 MB (its flushes seem to have fallen behind) | not timed |
| Rows gathered in memory, and ingested as a sorted table every 65,536 items | 2.3 µs | 54 MB | 3 ms |
| The same, every 23,000 items (256 MiB of the fleet's mean message) | 2.4 µs | 57 MB | 3 ms |
| The same, every 65,536 items, into 20,000 mailboxes | 3.1 µs | 90 MB | 14 ms |

Ingestion won. The log is already a journal, so a second one buys nothing, and a mailbox's slots from one batch share a row. Only
0.5 µs of it is on the node's own thread. Expired rows, and those of a shard that has left, are dropped by a filter during merges, so
nothing writes tombstones.

## What went wrong
**The ID check cost 27 µs.** Every filter was set to be pinned in memory, and I took that to settle it. Fjall ignores the setting for
ingested tables, and a whole filter is probably larger than one shard of its cache, so each look-up read filters from disk again. With
filters and block indexes cut into 4 KiB pieces and a 16 MiB cache, a look-up takes 3.6 µs.

**A flipped bit gave a short list.** A test flips one bit in each of the index's files and requires an error or the right answer. It
passed at 10 flips a file. At 150 it failed: a mailbox ended at 2,700 of 3,000 messages, with no error. Fjall writes a checksum of its
list of tables and never reads it, and that list decides which of two rows is newer. The member now checks that checksum before opening,
and the header row carries a sum of all counters. 400 flips a file then passed.

**A failed merge ends fjall's worker for good**, while ingestion goes on adding tables. This was found by reading its source, and has no
test. A write now reopens the database if that has happened, and merges at once to tell a full disk from damage.

## At full depth
`examples/depth.rs`, one member as its 12 shards' only voter: 2.3 million messages of 11.4 kB on average, 26.2 GB. One run, with a load
average near 40 on 32 cores, so the tails are noisy.

| | 6,000 messages | 2.3 million |
|---|---|---|
| peak memory, with the load generator in the same process | 88 MB | 161 MB |
| serving after a kill: page cache warm / files evicted | | 0.17 s / 0.21 s |
| serving after the index was deleted | | 24 s |
| send, median | 383 µs | 357 µs |
| fetch of the oldest ten, median | 99 µs | 113 µs |
| the same, p99; with files evicted | 213 µs | 268 µs; 689 µs |
| bytes on disk for each byte stored | | 1.02 |

The restart depends on how much log came after the last batch, which is at most 256 MiB; these runs did not aim for the worst case.
