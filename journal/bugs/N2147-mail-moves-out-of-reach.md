# Mail moves to storage nodes that no middle reaches

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. Five new storage nodes were firewalled from the middles only. `status --wait` passed, and `retire` let the five old ones go. No mail could be sent or fetched.

**Cause.** `retire` asked only whether the directory could dial the new nodes, and the planner asks nothing. Middles report a missing link only to a node that is in a swarm already, and the directory believes that after 20 s.

**Fix.** `retire` uses the status's test, as in [N2149](N2149-retire-leaves-unlinked-middles.md).

**Second fix.** Shards still moved to such nodes as they joined. Now each middle reports the storage nodes to which it has no link. A node gets no place, and replaces nobody, until some middle has one.
The exception is a swarm that could not otherwise have five copies.

**Cost.** A new node waits for one middle's dial and report. Before every node runs 0.6.0, middles do not say, and nothing waits.

**Tests.** `regressions/operator/mail_moves_out_of_reach`, which failed without the second fix. In `swarmpost-directory`, `the_members_that_relays_reach_…` and `no_mail_moves_to_a_node_that_no_middle_reaches_…`.
