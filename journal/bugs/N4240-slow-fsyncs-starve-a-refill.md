# N4240: a disk with slow fsyncs refilled very slowly

Status: fixed

**Found** by arithmetic from [the rule of pacing](../decisions/storage/shared-disks.md). The replica's model then showed 0.35 MB/s, on an idle disk whose every fsync takes 200 ms.

**Cause.** The pace took a slow answer from the disk for a busy disk.

**Fix.** After 32 late steps of the smallest size, the pace [allows for the least that they took](../decisions/storage/shared-disks.md#a-slow-disk-or-a-busy-one). The same model gives 3.5 MB/s, on a disk of 12.

**Cost.** A refill learns this in its first half minute. A send on such a disk can wait for one step more, which is 450 ms. Above half a second for each fsync, the allowance grows no further.

**Tests.** `a_disk_whose_every_fsync_is_slow_…` in the replica, which failed without the fix, and those in `pace.rs`.
