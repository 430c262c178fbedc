# N4030: ten members' scrubs filled a shared disk

Each member scrubbed 1 MiB a second on its own thread, and gave way only to its own readers. Ten on a disk of 12 MB/s took the p99 send to 15 to 28 s.
No run had shown it, since the lab gave each node a disk of its own. [The decision](../decisions/storage/shared-disks.md) has the fix, and `tests/shared_disks.rs` in `swarmpost-replica` the tests.
