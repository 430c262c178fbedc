# N4780: a repair filled a disk to its last megabytes

Status: fixed

**Found by** a twentieth of the fleet on full disks, with a site burnt. One machine had 6.3 GB free, was sent four shards of 1.6 GB, and ended with 19 MB. Its four members could then take no mail. No mail was lost.

**Cause.** The directory counted a copy as on its way to a disk only while the new member was not among the shard's holders. But a member is a holder from the moment that it joins as a learner, a second or two after the move starts.
So each copy's bytes were forgotten before they had come. The directory's own tests ended each move in one step, and so never had a learner.
Moves under way were also counted in the order of their shards, so an early shard could take room that a later one had been promised.

**Fix.** Every member that is up counts for what its copy still lacks, whatever the reason, and all are counted before any move changes. That also covers a member that is refilled after a wipe.

**A wrong guess.** The order of counting looked like the whole cause. It could not be, since these swarms had lost one member each, and so had no partial targets.

**Test.** `on_disks_that_are_too_small_a_repair_waits_and_fills_none`, which now has learners and five sizes of disk. It failed before the fix.
