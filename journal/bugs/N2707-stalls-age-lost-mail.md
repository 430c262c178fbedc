# N2707: waiting mail of a swarm that kept freezing was taken for expired

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes.

**How it showed.** All members froze for 4 s of every 4.4, for over two retentions, and the swarm then burnt. None of 6 waiting texts went again.

**Cause.** A member counts at most 1 s of each stall. The directory counted all of one that was too short to call the leader away, so its time ran ahead of the shard's.

**Fix.** After a stall, a leader reports its clock as stopped for twice as long, and for at most a minute.

**Cost.** The directory's time loses that much, which adds to [N2704](N2704-served-time-lags.md).

**Test.** `many_losses::mail_that_waits_in_a_swarm_which_keeps_freezing_…` in the simulator, which fails without the fix. It [replaces a script](../decisions/testing/fewer-slow-scripts.md).
