# N840: with one middle dead, a send to a swarm without a quorum is `unknown`, not `refused`

Status: open

**Found by** a tester (a model), who was asked to break K19's fix.

**How it showed.** Three of five members and one of three middles were killed. Twelve sends of twelve exited 4. Nothing is lost.

**Cause, from reading.** The route through the dead middle brings no sealed answer, and a guard's word for that [is not believed](bug-K19-lying-guard-delivers-refused.md). No fix has been tried.

**Test.** `refused_with_a_dead_middle` in `regressions` is expected to fail.
