# An addition that was made again locked its member out

Status: fixed

**Found by** the tester of groups (a model). After a swarm's restore the new seat had the number and leaf of the lost one, and the member's device
stayed removed.

**Cause.** An invitation to a seat that had been tried was ignored.

**Fix.** Every invitation has the record fetched, unless its seat has been given up. That costs one small request for each repeated invitation.

**Test.** `standing::an_addition_that_is_made_again_at_the_same_seat_lets_its_member_in` in the simulator's tests of groups, seen to fail without the
fix. On real processes: `groups/locked_out_after_redo`.
