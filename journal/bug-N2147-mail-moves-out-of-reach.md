# Mail moves to storage nodes that no middle reaches

Status: partly fixed

**Found** by the tester of the operator's tools (a model), on real processes. Five new storage nodes were firewalled from the middles only. `status --wait` passed, and `retire` let the five old ones go. No mail could be sent or fetched.

**Cause.** `retire` asked only whether the directory could dial the new nodes, and the planner asks nothing. Middles report a missing link only to a node that is in a swarm already, and the directory believes that after 20 s.

**Fix.** `retire` uses the status's test, as in [N2149](bug-N2149-retire-leaves-unlinked-middles.md).

**Cost.** None.

**Left.** Shards still move to such nodes when they join, and for 20 s neither the status nor `retire` knows. The mail is kept, but waits for the firewall to open.
A fix needs middles to report the links that they have, and each move to wait for that. It has not been tried.

**Tests.** `tests::departures::the_members_that_relays_reach_…` in `swarmpost-directory`. `open_n2147_…` there is expected to fail.
