# N2806: after a whole restore, a new leader retired a node in the middle of its hand-over

Status: fixed

**Found by** the tester of the nodes' fixes (a model), on real processes. The node was away when it was retired.

**Cause.** [N2740](N2740-new-leader-ends-a-hand-over.md)'s fix guessed by the shards' histories, which `new-history` does not raise.

**Fix.** That of [N2800](N2800-silent-node-never-retires.md), which removes the guess.

**Test.** `a_new_leader_keeps_a_silent_leaver_…` in `swarmpost-directory`.
