# Records: where a shard keeps them

## Problem
A group's record and its keys must outlive the retention by a year, move with the shard, and be ordered with the group's posts. The log is cut
from its start as mail expires. A group of 20,000 has some megabytes of keys, and anyone with an invite can make a record. These choices were reasoned, not measured against each other.

## Where
| option | why not, or why |
|---|---|
| In the log, written again before each expiry | A copy that is replaying holds half a record for a while, and an idle shard rewrites all of them every fortnight. |
| Only in the index | The index is not copied, and may be deleted at any time. |
| In memory, and in the snapshot | Chosen. Moves, refills and compaction carry it already. Each compaction writes all of a shard's records, so they need a limit. |

The snapshot is [newer than its index](../storage/expiry.md). Counters bear a replay because they only rise, but a change to a record does not. So the snapshot names the
last entry that its records reflect, by term and index, and earlier changes are passed over. The index alone would be wrong after an accepted loss, which can use it again.

## Room
| option | why not, or why |
|---|---|
| One limit for the shard | Whoever fills it stops every group there from removing anyone, since each change adds to the record's history. |
| A lower limit for new records, and a higher one for growth | The same flooder grows their own records to the higher one. |
| Each record reserves twice its size, and 4 KiB | Chosen. A full shard refuses newcomers, and what is there can still double, which replacing every key needs. It halves what fits: five records of 12 MB in 128 MiB. |

Unfinished uploads count against the reservation, so in a full shard a group's own member can use up its room for a large change.

## The lease
The first sketch renewed a lease at the ledger's last stamp. An idle shard does not stamp, so that can be a year old, and the next stamp would have taken the year
off the lease. A put carries the leader's reading, and moves the clock as a stamp does.

## Who signed
The onion used to verify the owner's signature, since a mailbox was its key. With a record the key depends on the mailbox's state. Naming the signer in the onion would
add 32 bytes to a group's reads, which can show in their padded size. So the signature travels unchecked, between members too, and whoever carries a request out tries the one key that it needs.
That also closed the path by which a forwarded request skipped every check.

## Slow readers
An answer was first built whole. Anyone may ask for a record, so 2,048 stalled streams could each have held a list of all its slots. Pages are now made one at a time, from shelves that all readers share.
