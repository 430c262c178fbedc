# The store

## The problem

A member holds about 27 GB in 2.3 million messages, spread over 14 to 240 shards. It restarts about once a day, so it cannot
scan what it holds. It must tell a torn write, which is cut off, from damage, which must not be: cutting damage silently turns
a member into one that has forgotten what it acknowledged.

## Options

These figures are from an earlier study and were not measured again. CPU is for each durable 2 KiB message, in batches of 64.

| store | CPU | bytes written for each byte | a flipped bit |
|---|---|---|---|
| own segments, with a fjall index | 5.2 µs | 1.14 | ours to decide |
| fjall, separated values | 11 µs | 2.1 | refuses to open |
| RocksDB, blob files | 12 µs | 2.1 | opens with 200 of 300 messages gone |
| SQLite | 23 µs | 12 | returns wrong bytes |
| redb | 30 µs | 8.5 | returns wrong bytes |
| raft-engine | 4.1 µs | 1.09 | a read error; but 471 MB at 500,000 messages, and corrupt after a full disk |

No library both contained damage to one entry and ran on a simulated disk, so the segments are our own. Only they were built.

## Choices within the format

These were settled by reasoning, not by trial.

- **A mark in every batch.** "A good record after a bad one means damage" is wrong, because unsynced sectors reach the disk in any
  order. So each batch says how far the log was synced when it was written. The very last batch stays ambiguous until a later
  record lands; a second fsync for each batch would close that gap at twice the cost, and the watermark already covers it.
- **A suffix is cut by starting a segment.** Truncating the file would also remove the latest vote, and a crash before it was
  written again would allow a second vote in one term.
- **Repairs go in files of their own.** Writing in place needs the offset of a record whose header may be what was lost, and a torn
  repair would damage its neighbours.
- **The snapshot is a separate file.** Putting it in each segment's opening would have removed all ordering between files, but every
  compaction would then have made a segment, and a quiet shard would have kept hundreds.
- **Offset tables are loaded on demand**, and are not synced. Opening reads the last segment of each log and nothing else.

## Unreadable sectors, and disks with nothing left

A read error in the tail used to fail the opening, which was retried for ever. Three ways out were weighed, and the last was built.

| option | against |
|---|---|
| call the whole log unreadable | one sector costs a recopy of gigabytes, and makes a bad disk of a nearly good one |
| read the bad page as zeros | a record that ends in zeros would pass its checksum, and the next append would fail on that page for ever |
| scan only the stretches that can be read | none found: a record that touches the page is simply not there, which recovery already handles |

The first model failed single sectors. Linux fails pages, and the mismatch made a correct log look wrong.

A disk filled to the last byte could never free itself: expiry needs a new base, and deleting a copy needs a tombstone. Keeping followers
out of the reserve would not help when something else fills the disk, and a ballast file would be eaten by the next append. So a log that
is about to be replaced or deleted gives up its own oldest segments. Compaction does not, because its counters must be durable first.

## Measured

With 14 logs of 2.3 million entries of 11,400 bytes in all (26.3 GB, about 6,300 files): 1.004 bytes on disk for each byte, 48 to 50 ms
to open against a target of 3 s, and 71 to 87 µs for a random read. An append took 23 µs for each entry, nearly all in the kernel.
`docs/protocol/storage.md` has the conditions. Lone entries of 1 KiB take under 1.1 bytes for each; below about 600 bytes they
pass 1.15.

## What the tests showed

The crash test runs 3,000 random histories, each with five crashes at a random disk operation, mixed with torn sectors, lost names,
full disks and failed syncs. It passed at the first run, which said little, so four safeguards were removed in turn. It caught three
within five seeds: the link between segments, writing the unsynced tail again, and syncing a new segment's name. It missed the
fourth, the sum that ties a batch to its entries, which now has a directed test.
