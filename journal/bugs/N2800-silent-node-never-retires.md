# N2800: after any loss, a node that was off could not be retired

Status: fixed

**Found by** the tester of the nodes' fixes (a model), on real processes. Even one that had never started was said to hold the last copy of some mail.

**Cause.** [N2740](N2740-new-leader-ends-a-hand-over.md)'s fix took every node that the leader had not heard to owe mail, once any shard had ever had a loss.

**Fix.** The roster notes every storage node that is handing over, retiring or not, and a new leader goes by that.

**Cost.** A version of the roster at each end of a hand-over.

**Test.** `a_new_leader_keeps_a_silent_leaver_…` in `swarmpost-directory`.
