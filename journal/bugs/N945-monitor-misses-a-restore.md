# N945: no alert fired for a restore of everything

Status: fixed

**Found by** the tester of the operator's tools (a model).

**Cause.** Only `network status` compared the network with what its folder had seen.

**Fix.** `network monitor` does so too, at each look. That costs it the map and one more request every 5 s, and it needs a folder that it can write.

**Tests.** `the_monitor_reports_a_network_that_is_behind_…`, in the hosting tests, and `regressions/operator/monitor_misses_a_restore`.
