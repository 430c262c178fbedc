# N3362: in mid-upgrade, `retire` hung on a dead node

Status: fixed

**Found by** the tester of the fixes (a model), on real processes. [N3320](N3320-retire-in-mid-upgrade-cuts-a-hand-over.md)'s fix caused it. The network had once had a loss. `retire` blamed silent nodes, and would have waited until the node was lost.

**Cause.** That fix keeps a node that cannot say what it owes, but `retire` explained that only for one that runs.

**Fix.** It exits with 3 for one that is off too, and advises starting or evicting it.

**Left.** Such a node must be evicted. No report in mid-upgrade tells it from one that died in the middle of a hand-over, and a retired key is barred, so letting it go would bring N3320 back.

**Test.** `regressions/known/dead_nodes_retirement_hangs_in_mid_upgrade`, which failed without the fix. The tester's version demanded that the node leave by itself. `open_n3362_…` in `swarmpost-directory` demands that, and is expected to fail.

**In 0.7.0.** No program of an earlier release can connect any more, which [ends it](../decisions/directory/one-level.md).
