# N4342: with no CPU to spare during a move, a follower had a text after 8 s

Status: open

**Found** in [a starved run of `storm-and-churn`](../decisions/relays/failures-at-the-peak.md), 11 s after six nodes had joined. Two texts of 6,946 were late, both for one follower. Workers' own steps waited up to 1.1 s for a core.

**Trace.** The first text was saved at 154.9 s. The follower got pages without it at 156.1 and 158.1 s, and five pages at once at 163.2 s. No fetch of its own failed.

**Likely cause.** The member that held its subscription had fallen seconds behind its leader, and still seemed alive. That was not confirmed.
