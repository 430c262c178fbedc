# N2740: a new directory leader retired a node in the middle of its hand-over

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. The node was away for 20 s while the leader restarted, or for longer than `replace_after`. Its key was barred, and three saved posts never came.

**Cause.** [N2444](N2444-retire-cuts-a-hand-over-short.md)'s fix went by the last report, which only the leader's memory had. It also gave up on any node that was lost.

**Fix.** The roster notes whether each retiring storage node may owe such mail. Only its own report clears that. After a loss, one that is too old to say is taken to owe some.

**Cost.** `declare-lost` no longer ends the wait. `retire` then exits with 3, and advises starting the node or evicting it.

**Test.** `a_retiring_node_stays_until_it_has_handed_over_…` in `swarmpost-directory`.
