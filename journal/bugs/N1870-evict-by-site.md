# Evicting a site left keys unbarred

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. `node evict --site` exited with 0. After a restore, a node of that site which had joined after the backup, or had retired, came back.

**Cause.** A site was turned into its listed nodes, and never into hosts, by which forgotten and retired keys are found. And no fact held a site that only a card had named.

**Fix.** A site stands for every host that the roster has in it. A new fact, `SawSite`, gives a host its site back after a restore.

**Cost.** One fact for each host that is admitted with a site. A directory of 0.5.0 keeps that fact but does not apply it.

**Test.** `regressions/operator/evict_by_site_bars_no_later_node`. `every_decision_outlives_every_event` has the case of a retired site.
