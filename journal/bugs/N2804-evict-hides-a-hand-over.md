# N2804: after a whole restore, `node evict` did not mention a waiting hand-over

Status: fixed

**Found by** the tester of the nodes' fixes (a model), on real processes. The node had the only copy of a post.

**Cause.** [N2745](N2745-evict-hides-a-loss.md)'s warning came only after `accept-loss`.

**Fix.** It comes after `new-history` too.

**Test.** `regressions/known/evict_hides_the_loss`.
