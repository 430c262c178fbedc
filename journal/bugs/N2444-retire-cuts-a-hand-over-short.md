# N2444: `retire` ends a node in the middle of its hand-over

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. A member returned after `accept-loss`, and was retired. Up to 22,100 of 60,000 saved texts never came.

**Cause.** No report said that a node had logs to hand over.

**Fix.** Reports say so. A retiring node stays while its last report does, or shows a copy from before a loss.

**Cost.** A retirement waits for the hand-over, and so for those shards' leaders, and for any group's record that a lost post needs. A log that could not be read held nothing up, which was [N2960](N2960-unreadable-log-ends-a-retirement.md). `evict` ends the wait. [N2740](N2740-new-leader-ends-a-hand-over.md) completed this fix.

At first another network's log held a retirement up for good, which the simulator's seeds 22 and 91 showed.

**Test.** `regressions/operator/retire_cuts_a_hand_over_short`, which failed without the fix, and `a_retiring_node_stays_until_it_has_handed_over_…` in `swarmpost-directory`.
