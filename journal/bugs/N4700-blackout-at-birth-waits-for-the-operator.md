# N4700: after a blackout in a network's first seconds, a shard waits for the operator

Status: open

**Found** by the simulator's seed 4715990, on dd835a29 and on the builds just after it. It was the only failure in about 16,000 new seeds.

**What happens.** Within 4 s of the network's founding, one member loses its last segment, every node loses power, and one member and one directory node lose their disks. Another directory node's disk fails for a while.
Two minutes after the faults end, four members say that they wait for the operator, and the fifth that it is stranded. No check of saved mail failed before that, but the run ends there.

**Cause.** Not traced. The members lack [witnesses](../../docs/design/replication.md#when-the-directory-is-asked). A guess is that the directory had not yet recorded the shard's progress.
The members cannot have been [resting](../decisions/storage/quiet-swarms.md), since that takes two calm seconds. On a1a3f176 the same seed draws other faults, so it shows nothing about that commit.

**Test.** None yet. Any new frame moves a seed's draws, so it needs a directed schedule.
