# A disk with no byte left could neither vote nor free itself

Status: fixed

**Found by** the manual's own caveat. The tester of known bugs (a model) showed it on real processes.

**How it showed.** With all disks kept full, `fetch` exited 5 after a rolling restart. A full member kept expired mail that the others had freed.

**Cause.** A vote and a snapshot are writes, and only a log of three segments could make room for one.

**Fix.** A storage node keeps a `ballast` file, of 256 KiB and 16 KiB a shard. It cuts that short, a page at first, when a vote, a seat, an expiry or a snapshot does not fit. Mail never takes it.
Giving it up whole would feed whatever program filled the disk. It grows again once there is room.
Directory nodes had none at first, and a tester of this fix (a model) showed that one full disk then kept them leaderless after a power cut. They keep 32 KiB: `known/full_directory_disk_after_power_cut`.

**Test.** `full_disks_elect_a_leader_and_serve_reads` and `a_full_disk_with_one_segment_frees_what_has_expired`, in `swarmpost-replica`.
