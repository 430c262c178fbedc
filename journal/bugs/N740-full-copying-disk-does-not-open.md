# N740: on a full disk that refuses overwrites, a killed member's log does not open

Status: fixed

**Found by** a developer working on swarms (a model), on making the tests' full disk refuse every write again. It had been changed to allow overwrites.

**How it showed.** A member was killed, and started on a disk on which every write failed for lack of space, as one can on btrfs or ZFS. It had not read its log a minute later.

**Cause**, by reading. Opening writes again whatever is not known to be fsynced, since the kernel may call pages clean after a failed fsync. That needs no room only where files are changed in place.

**Fix.** If that write finds no room, the file is fsynced, dropped from the page cache and read again. The log opens if the bytes are there, and otherwise opens a second later with what the medium has.
Skipping the write would count bytes that may not be on the disk. Spending the ballast would help only while there is some. Only Linux can drop the cache, and this was tried with a shim, not on btrfs itself.

**Tests.** `members_start_on_full_disks_that_refuse_overwrites_too`, in the hosting tests, and `a_full_disk_that_copies_on_write_…`, in `swarmpost-log`.
