# After `new-history`, one swarm's outage stopped another's reads

Status: fixed

**Found by** a tester (a model), who was asked to break the fix for N1802. That fix caused it.

**How it showed.** Every fetch from the whole swarm exited with 5.

**Cause.** It waited for its mirrors without a limit, though they were restored with it.

**Fix.** Only a shard with a loss of its own does so.

**Cost.** Others still wait 10 s. The status does not name either wait.

**Test.** `regressions/operator/one_swarms_outage_stops_the_others_reads`.
