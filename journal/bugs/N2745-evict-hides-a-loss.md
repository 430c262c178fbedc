# N2745: `node evict` did not say that it would lose the only copy

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. The node was the one survivor from which `accept-loss` had gone on.

**Cause.** The command counted bad voters, and a new history has only one voter.

**Fix.** It also warns unless half of each shard's voters stay and are current, since only then does one of them have every saved message. After any accepted loss, it says that mail which the node has yet to hand over is given up.

**Test.** `regressions/known/evict_hides_the_loss`.
