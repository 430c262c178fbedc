# `retire` is granted for disks that cannot hold mail which is all texts

Status: open

**Found by** the tester of the record (a model).

**How it showed.** The new disks filled, and the retirement stood still.

**Cause.** The directory asks for room for the logs and a quarter more, but the files of heads are a second copy of every text.

**What a fix needs.** A shard's report must count its heads, and the ledger keeps no such total. There was no time for it.

**Test.** `known/retire_fills_the_new_disks`, expected to fail.
