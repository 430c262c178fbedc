# N1190: after an interrupted eviction, `ok-to-stop` let a needed directory node stop

Status: fixed

**Found by** a tester (a model), once. A developer working on the operator's tools (a model) repeated it.

**How it showed.** `node evict` of the directory's leader timed out after the other two had stopped hearing it. `ok-to-stop` then said yes for each of the three, though the directory needed both of the others for the next minute.

**Cause.** K38's fix. A node's agent still reports to a leader that its role shuns. Until that leader noticed, it counted three ready nodes. A follower that only one other node shunned counted for the whole minute.

**Fix.** In a roll call, a directory node names those that it shuns, and they are not ready.

**Tests.** `no_directory_node_may_stop_…`, in the simulator's schedules, and `regressions/operator/ok_to_stop_after_a_cut_eviction`.
