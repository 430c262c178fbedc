# N1121: after a swarm's outage, a follower believes a middle that is cut off from storage

Status: open

**Found by** the tester of links (a model).

**How it showed.** Two of three middles could reach no storage node. After an outage of the swarm, 7 of 32 followers waited 5.5 to 12.3 s for mail, and in a later run on a very busy machine up to 35 s. Either fault alone delayed nobody. Nothing is lost.

**Cause.** Such a middle says that the whole swarm is out. Since K29's fix that ends a follower's round, and the next is 3.9 s later.

**No fix was tried.** To the middle, this looks like a swarm that is down. Asking each middle in every round would keep the five seconds, at several times the 0.7 MB an hour that a round costs now.

**Tests**, expected to fail: `open_n1121_…` in the simulator's `reaching::five_seconds`, and `regressions/links/bad_middle_after_outage`.
