# `ok-to-stop` let the only reachable members stop

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. No middle could dial three of five members. The other two were allowed to stop, and mail stopped.

**Cause.** It counted the majority, and not who could be reached.

**Fix.** Each shard must keep a ready member that relays reach.

**Cost.** None.

**Test.** `tests::departures::the_members_that_relays_reach_…` in `swarmpost-directory`.
