# N3041: `retire` barred a node that was lost in the middle of its hand-over

Status: fixed

**Found by** the tester of the nodes (a model), on real processes. `retire` exited with 0, and 15,000 of 30,000 saved texts never came.

**Cause.** By [N2741](N2741-lost-in-mid-retirement.md)'s fix, retiring a lost node gives it up. That held even if the roster said that it had mail left to hand over.

**Fix.** Such a node stays, and `retire` exits with 3.

[N2961](N2961-restore-bars-an-absent-leaver.md)'s fix marked every node that died in a power cut of the directory, and each would now have needed an eviction. So one that is lost then, and not retiring, is marked only when it returns after a restore.

**Cost.** A node that dies for good during a hand-over must be evicted.

**Test.** `a_lost_node_is_kept_from_retiring_…` in `swarmpost-directory`. The tester's script failed without the fix and passes with it. It races the hand-over, so it is not in CI.
