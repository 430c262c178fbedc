# N652: the runbook for a low disk asked for too few nodes

Status: fixed

**Found by** the tester of the operator's tools (a model), who followed it.

**How it showed.** It said that five new storage nodes form a swarm. With 15 nodes they made swarms of 7, 7 and 6, and no node lost a shard.

**Cause.** The planner aims at swarms of six, so only six more nodes always add one. The planner is right, and the runbook had a slip.

**Fix.** The runbook says six.

**Test.** `regressions/operator/newcomers_take_shards` admits as many as the runbook says.
