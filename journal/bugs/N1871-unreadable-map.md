# In mid-upgrade the map took a format that 0.4.0 cannot read

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. Nodes of 0.4.0 ignored every map, so a revoked pass still sent, under a Healthy status.

**Cause.** Any row in the annex changes the format. The guard covered only new sites, and only nodes that were up. The pace between sites is a row too, and converting an old folder sets it.

**Fix.** A request that would add the first row is refused while any node that is not lost is old, or unknown to the leader. A merged fact that needs the annex waits in the folder.

**Not chosen.** Going by the feature level alone: a new network starts at level 1, and must admit cards with sites.

**Cost.** Sites and their pace wait until each old node is upgraded or lost.

**Second fix.** A node of 0.4.0 that returns after it was lost is not ready, and makes the status Degraded.

**Wrong at first.** The guard also ran after the upgrade, so a seized relay could hold a setting up by claiming to be old. An existing test caught that. It also counted nodes that had never started.

**Test.** `tests::sites::the_roster_gets_no_annex_…` in `swarmpost-directory`, and `regressions/operator/old_node_that_returns_is_named`.
