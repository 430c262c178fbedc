# N2443: shards move onto nodes of an earlier release

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. Five nodes of 0.5.0 joined an upgraded network. Half the shards moved to them, and stopped.

**Cause.** Neither the planner nor `retire` compared a node's feature level with the network's.

**Fix.** Such a node gets no place in a swarm, and replaces nobody. The status names it.

**Cost.** It is not used for a repair either.

**Test.** `regressions/operator/shards_move_to_nodes_of_the_last_release`, which failed without the fix, and `no_mail_moves_to_a_node_of_an_earlier_release` in `swarmpost-directory`.
