# N4100: after `new-history`, a swarm with three full disks can answer no reads

Status: open

**Found by** the simulator's `a_shard_takes_deposits_that_come_late_though_it_has_no_lock_or_no_room`, which fails or passes as other changes move its draws. It is the case that [N2206](N2206-full-disks-never-settle-locks.md) was to end.

**How it shows.** Three of five disks fill just as the leader takes a message. A new history then calls an election, which the same leader wins. It has room, and yet answers every fetch with `NoQuorum` for two minutes. Nothing is lost, and no signed-out device reads.

**Cause.** Not found. The first fetch after the new history fails, before any deposit is given back. Probably an entry is in doubt, as in [N1808](N1808-full-disks-stop-reads.md), so that no read can be proved fresh.

**A wrong guess.** The failure's report shows a full member that leads, so full members were made to campaign last. That changed nothing: the full member leads another shard.

**Not fixed.** The test is left as it is.
