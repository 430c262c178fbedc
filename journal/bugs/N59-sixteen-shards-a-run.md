# One `accept-loss` freed only sixteen shards of a swarm that was gone

Status: fixed

**Found by** the tester of the operator's tools (a model): 16 of 96, and the rest were blamed on a node that was away.

**Cause.** A shard with no copy was stranded only if a member of its target ran, and a swarm changes the targets of sixteen shards at a time.

**Fix.** The members that the layout gives the shard count too, and one of them begins it. Empty shards need no pacing, so this costs nothing.

**Test.** `all_the_shards_of_a_swarm_that_is_gone_begin_again_at_once`, in `swarmpost-sim/tests/directory_recovery.rs`.
