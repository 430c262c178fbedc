# N4520: a leader that hears its swarm ever later holds up its shard's sends

Status: fixed

**Found** in the simulator, while tracing [N4342](N4342-starved-member-pushes-late.md). All that the other five members sent to a shard's leader was delayed by 0.3 or 1.5 s more each second, in a network of one swarm.
Of 30 texts that were written in the first 15 s, 18 and 27 had not been delivered after 25 s. The sender had not been told that any of those was saved. A sudden delay of 4 s held up none for so long, nor did the growing one with three swarms.

**Cause.** The leader never meets a silence, and its followers hear it on time, so nobody ends its lead.

**Fix.** Each frame between members already echoes the other's clock. A peer is late once its echoes have taken 1.5 s for 1.2 s on end, and a node declines to lead unless a majority is not late.
The usual handover does the rest, since the leader's own frames arrive in time. If every member is late, all decline, and the leader stays.

**Not chosen.** To treat a late peer as dead would leave an overloaded swarm with no leader at all. One late echo is not enough, since every echo is late just after a stall.

**Test.** `reaching::laggards::a_leader_that_hears_its_swarm_ever_later_gives_up_the_lead`. Without the fix a text is never saved.
