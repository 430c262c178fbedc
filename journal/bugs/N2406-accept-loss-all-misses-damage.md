# N2406: `accept-loss all` passes over damaged shards

Status: fixed

**Found by** a tester of the swarms (a model), on real processes. The status asked for the loss to be accepted, and the command said that no swarm was stranded.

**Cause.** Only a swarm's name gave up damaged entries, though the manual offers `all` for every such swarm.

**Fix.** `all` takes them too. Without `--yes` it names both kinds of loss.

**Cost.** None.

**Test.** `regressions/known/accept_loss_all_misses_damage`, which failed without the fix.
