# One full disk kept the directory leaderless after a power cut

Status: fixed

**Found by** a tester (a model), who was asked to break [the fix for full disks](K22-full-disks-cannot-vote-or-free-themselves.md).

**How it showed.** One of three directory disks was full, and all lost power. No leader was elected.

**Cause.** Three suspects need all three votes, and only storage nodes kept room for one.

**Fix.** Directory nodes keep a ballast of 32 KiB. The tester also saw `declare-lost` of that node exit 3 and yet end the wait; that was not changed.

**Test.** `known/full_directory_disk_after_power_cut`.
