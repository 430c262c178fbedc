# N4100: after `new-history`, a leader on a full disk answers no reads

Status: open

**Found by** the simulator's `a_shard_takes_deposits_that_come_late_though_it_has_no_lock_or_no_room`, which fails or passes as unrelated changes move its draws.

**How it shows.** Three of five disks fill just as the leader takes a message. A new history then calls an election, and one of the full members wins it. It answers every fetch with `NoQuorum` for two minutes, though the two members with room are current. Nothing is lost, and no signed-out device reads.

**Cause.** Not traced. Probably the new leader cannot commit its term's first entry, and cannot hand over, since a handover needs a majority with room. Where the former leader wins again, reads go on.

**Not fixed.** The test is left as it is.
