# One full disk kept a swarm down after a power cut

Status: fixed

**Found by** the tester of the record (a model).

**How it showed.** Four sound members took no mail and served no read, and the fifth could not be declared lost.

**Cause.** Five suspects need all five. The full one could write neither a vote nor its seat.

**Fix.** It votes from [its ballast](K22-full-disks-cannot-vote-or-free-themselves.md), without the entries that do not fit. A full member that follows the leader then counts as a bad disk, not a silent one, so the other four commit.

**Test.** `a_swarm_recovers_from_a_power_cut_though_one_disk_is_full_and_behind`, in `swarmpost-replica`.
