# Empty pieces of a record took room, and counted for nothing

Status: fixed

**Found** by a developer (a model) who was checking that a shard's snapshot is sure to fit, after [its records were given 32 MiB more](K32-records-fill-a-shard.md). In the member's test model, a hundred empty pieces were all taken.

**Cause.** An unfinished upload counted only by its slots. One mailbox could keep 262,144 empty pieces within its 4 KiB, each a byte of the snapshot and about 50 of memory.
Some 400 such mailboxes, which is 100 million requests, would pass the snapshot's limit. The shard's log would then never be cut, and would fill its disks.

**Fix.** Only an upload's last piece may be empty. No release sends another, and those in a log are still applied.

**The snapshot now fits.** A slot counts for 12 bytes beside its data, and takes at most 13 with its piece. A record reserves at least 4 KiB, and has under 500 bytes that are not counted.
So 160 MiB of reservations take under 195 MiB of the 256. The rest holds 690,000 mailboxes' counters at their largest, and a flood needs over 30 years to make so many. These figures are worked out, and not measured.

**Test.** `records::an_upload_cannot_be_made_of_empty_pieces`, which failed without the fix.
