# N2441: the last shards of a move cannot be read

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. Five storage nodes replaced five. Once half the shards had arrived, the rest took mail but served no reader, under a Healthy status. In a move that was held up, mail expired unread.

**Cause.** Workers have one list of members for a whole swarm. A node on it counted as a server of every shard that it held, even one that it was still being filled with. So the real voters were dropped from the list.

**Fix.** While a shard moves, only its own voters count as its servers.

**Cost.** A voter that is demoted in mid-move may leave the list, which changes the workers' map.

**Test.** `regressions/operator/last_shards_of_a_move_cannot_be_read`, which failed without the fix, and `workers_are_sent_to_the_voters_…` in `swarmpost-directory`.
