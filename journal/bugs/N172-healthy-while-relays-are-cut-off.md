# The status was Healthy while no relay could reach its next hops

Status: fixed

**Found by** the second tester of the operator's tools (a model). A firewall parted the middles from the storage nodes, or from the guards. Only `check` told.

**Cause.** Nodes reported only peers that had dialled in and could not be dialled back.

**Fix.** A relay reports the next hops to which it has had no link for 5 s. `reach.rs` counts a relay as out if it reaches none of those that have run for 20 s, and a member if no middle reaches it. The verdict, the alerts and `ok-to-stop` follow.

**Cost.** One more control message after a report, while any link is missing. Relays of 0.3.0 do not send it.

**Test.** `relays_that_reach_no_next_hop_carry_no_mail_and_one_such_guard_stops_none`, in `swarmpost-sim/tests/directory_recovery.rs`.

**Left.** The planner still moves shards to members that no middle reaches. The status then is Failing.
