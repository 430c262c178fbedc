# N6342: one cut link stops all of a swarm's repairs and moves

Status: open

**Found by** the tester of growth (a model).

**How it showed.** A new node could not reach one old member. As a replacement it got 45 of 960 shards, and the rest stayed at four copies. In a growth it got 12 of 480, and the status said Healthy. Mending the link ended the stall.

**Cause,** from reading. In the directory's `moves.rs`, a move keeps its place in a lane even if it makes no progress. The lanes fill with shards that the unreachable member leads. That member does not hand them over, and the status has no finding for this.

**Fix to try.** Stop counting a move that has copied nothing for a minute, and report it as Degraded. Have a leader hand over if it cannot reach a running learner. Moves that wake together must still keep to the lane's limit. No fix has been tried.

**Test.** `regressions/trials/growth/one_cut_link_stops_every_move` shows it. `--growth` gives the second case.
