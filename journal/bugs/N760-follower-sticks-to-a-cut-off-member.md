# A follower kept asking a member that the middles could not reach

Status: fixed

**Found** by the simulator, in seed 45103. A swarm came back from a power cut, the middles reached only two of its members, and a follower had no mail for ten seconds while others read from those two.
With a lasting cut between three members and the middles, it never had any.

**Cause.** A middle that reached fewer than three members said that the swarm was out, and the follower then [asked the same member each round](K29-follower-waits-over-five-seconds.md). But the members that it did reach could reach the rest.

**Fix.** A member tells the middles while it has no quorum (`isolation.rs`). A middle says that a swarm is out only if every member that it reaches has said so.
Asking a live member every other round would have needed no new frame, but takes 8 s where the promise is five.

**Cost.** One frame to each middle when a member loses its quorum, and one when it has it again. Behind members of 0.3.0, which send neither, a follower makes three tries a round while any of them runs.

**Test.** `five_seconds::a_swarm_returns_of_which_the_middles_reach_only_two` in the simulator, which waited two minutes in vain without the fix.
