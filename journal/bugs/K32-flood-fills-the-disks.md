# A flood of files filled the disks, and stopped everybody's mail

Status: fixed

**Known** from a trial at 0.1.0, where two links did it in 30 s. On five disks of 200 MB, 17 files from one worker stopped every shard. Now the ninth is refused, and other mail flows.

**Cause.** The quota was the only bound. A drop frees quota but no disk, and mailboxes cost nothing to make.

**Fix.** `leader/ration.rs`. Once a disk has lost half of its room within two days, and the mail that this node led accounts for it, each mailbox may take an even share of half of the rest each day. Past its share it gets `DiskFull`.
That alone still filled the disk within days, or sooner if leaders restarted. So once only a sixteenth of the room is left beside the mail, a sixteenth of that is shared out each day. This rule needs no history, and leaves room until the flood expires.
A group's record has a share of its own, so a flooder can be removed. The status is Degraded while mail is refused.
A limit on each link's bytes was rejected, since links cost nothing. So was a limit for each mailbox by what is left free: ten mailboxes in turn take all but a thousandth.

**Cost.** An honest rush that halves a disk in a day is rationed too, for up to two days. A flooder with many mailboxes makes each share small, so files wait while texts pass.
An honest network whose disks are 94% full of mail is rationed too, where it used to run on until they were full. How small [made-up mailboxes](K32-one-device-passes-for-many.md) can make a share is still open.

**Tests.** `regressions/known/k32_flood_fills_disks` and `floods::a_flood_of_files_leaves_every_other_mailbox_a_share_of_the_disk`, which both failed without the fix, and those in `ration.rs`. `a_flood_that_goes_on_for_days_…` and `a_flood_fills_no_disk_though_its_leader_keeps_restarting` failed without the last rule.
