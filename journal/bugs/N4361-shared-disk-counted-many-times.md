# N4361: nodes that share a disk each counted all its room

Status: fixed

**Found by** reading the code, to see whether a burnt site's repair fits the advised disks.

**Cause.** Each node reports its file system's free space. With ten nodes on one disk, the directory promised that space to all ten, and the planner took a node's 42 GB for 177.
The status said "short of disk" below a quarter of one node's mail, which is 2% of such a disk and not 20%.

**Fix.** A node reports its data folder's device number. The directory adds up the nodes that have one host and one number, for moves, retirements, plans and the warning.

**Left.** File systems that share a pool, as ZFS datasets do, have different numbers and still count as separate disks. A leader's ration goes by its own logs, so on a shared disk its last rule begins late.

**Tests.** `tests/disks.rs` in the directory, and `a_shared_disk_is_short_…` in the command line.
