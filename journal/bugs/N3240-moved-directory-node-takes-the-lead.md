# N3240: a directory node at a new address took the lead, and locked the operator out

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. Two of five directory nodes were moved in turn, and the first inherited the lead before its card was admitted. `admit` exited with 5, and the status said that there was no leader.

**Cause.** Such a node leads over links that it dials itself. The others send the operator to its address in the roster.

**Fix.** `admit` also asks at the addresses that its cards give for known directory nodes. That costs nothing.

**Left.** Until then, other commands cannot find the leader, and the status says that there is none. By reading, so it is if a firewall closes the leader's port.
No fix was tried for that. A follower that cannot dial the leader could take the lead from it, but with a fault in one direction two nodes could take it from each other for ever.

**Tests.** `regressions/operator/moved_leader_cannot_be_admitted` failed without the fix. `moved_leader_is_called_no_leader` beside it is expected to fail. Their first set-up failed once, when the moved node won an election before the planned one.

**In 0.7.0.** A leader that the other directory nodes cannot dial passes the lead to one that they can. If only the operator's machine cannot reach the leader, the status names it.
