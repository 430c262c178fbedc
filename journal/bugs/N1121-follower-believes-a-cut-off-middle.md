# N1121: after a swarm's outage, a follower believes a middle that is cut off from storage

Status: fixed

**Found by** the tester of links (a model).

**How it showed.** Two of three middles could reach no storage node. After an outage of the swarm, 7 of 32 followers waited 5.5 to 12.3 s for mail, and in a later run on a very busy machine up to 35 s. Either fault alone delayed nobody. Nothing is lost.

**Cause.** Such a middle says that the whole swarm is out. Since K29's fix that ends a follower's round, and the next is 3.9 s later.

**Fix.** A middle that reaches no member [tells the guards](../decisions/link/hampered-guards.md), which skip it while another does better. Asking each middle in every round would have cost several times the 0.7 MB an hour of one.

**Tests.** `a_swarm_returns_while_two_of_three_middles_…` in the simulator's `reaching::five_seconds`, and `regressions/links/bad_middle_after_outage`.
