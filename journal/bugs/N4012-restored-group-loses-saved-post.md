# N4012: with its swarm and every device lost, a saved post never arrived

Status: fixed

**Found by** a tester (a model), on real processes.

**Cause.** A backup had the post and its stub, but not the group's record. With one swarm there is no mirror, so no copy of the keys was left.

**Fix.** A backup carries each record. A restored device [keeps it in reserve](../decisions/storage/one-date.md#hand-over), and puts it back only if the swarm has none. Admins then vouch as after any loss.

**Cost.** A backup grows by its groups' records.

**Test.** `healing::a_saved_post_arrives_though_…` in the simulator, which fails with the tooth `backed-up-records`.
