# N840: with one middle dead, a send to a swarm without a quorum was `unknown`, not `refused`

Status: fixed

**Found by** a tester (a model), who was asked to break K19's fix.

**How it showed.** Three of five members and one of three middles were killed. Twelve sends of twelve exited 4. Nothing is lost.

**Cause.** The route through the dead middle brought no sealed answer, and a guard's word for that [is not believed](K19-lying-guard-delivers-refused.md).

**Fix and cost.** Those of [N540](N540-lying-middle-delivers-refused.md): only probes go to a swarm that does not answer, so no head is in doubt.
A send to a full mailbox is still `unknown` if one of its routes meets a dead middle, as promise 4 allows.

**Tests.** `liars::a_send_to_a_swarm_without_a_quorum_is_refused_though_…` in the simulator, and `refused_with_a_dead_middle` in `regressions`, which failed without the fix.
