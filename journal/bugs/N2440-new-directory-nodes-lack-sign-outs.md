# N2440: replacing the directory's nodes dropped the deposits

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. It was also a lead from reading.

**How it showed.** The directory moved to new machines in good order, before or between two losses of the only swarm. A signed-out device then read new mail.

**Cause.** Only a running shard filled a new directory node, and only with locks that it had opened. Reserves were never filled.

**Fix.** Directory nodes copy each other's deposits whenever they connect, and a new one takes no seat before that. Leaders also fill reserves, and give back deposits that they have not opened.

Putting deposits in the directory's log was rejected on paper: each sign-out would make a version of the map.

**Cost.** At each connection between two directory nodes, both read their deposits. It needs feature level 6.

**Tests.** `regressions/operator/new_directory_nodes_lack_sign_outs`. `a_sign_out_outlives_its_swarm_though_every_directory_node_…` and `a_shard_gives_back_deposits_…`, in the simulator's staff tests.
