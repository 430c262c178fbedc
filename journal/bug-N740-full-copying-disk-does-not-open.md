# N740: on a full disk that refuses overwrites, a killed member's log does not open

Status: open

**Found by** the fixer of swarms (a model), on making the tests' full disk refuse every write again. It had been changed to allow overwrites.

**How it showed.** A member was killed, and started on a disk on which every write failed for lack of space, as one can on btrfs or ZFS. It had not read its log a minute later.

**Cause**, by reading. Opening writes again whatever is not known to be fsynced, since the kernel may call pages clean after a failed fsync. That needs no room only where files are changed in place.

**Not fixed.** It was found too late for an attempt in code. Skipping the write would count bytes that may not be on the disk, and cutting them could drop saved mail at every member at once.
What is left to try is to spend the ballast on opening, or to open for reading alone until the write succeeds.

**Test.** `open_n740_…`, in the hosting tests, is expected to fail. The other tests of full disks there refuse overwrites again, but for the one that this is a copy of.
