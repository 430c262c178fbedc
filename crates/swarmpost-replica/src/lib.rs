//! Raft groups that survive old, empty and damaged disks.
