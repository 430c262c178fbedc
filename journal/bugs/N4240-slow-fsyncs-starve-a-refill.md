# N4240: a disk with slow fsyncs refills very slowly

Status: open

**Found.** It is arithmetic from [the rule of pacing](../decisions/storage/shared-disks.md), and has been neither measured nor tested.

**Cause.** The pace takes a slow answer from the disk for a busy disk. A disk whose every fsync takes 200 ms looks busy even when it is idle, and gets about 0.3 MB a second.

**Fix to try.** Judge a wait against the least that this disk has lately taken, and not against a fixed time.
