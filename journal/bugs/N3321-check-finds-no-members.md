# N3321: just after `accept-loss`, `check` said that the swarm has no members

Status: fixed

**Found by** a tester (a model), who saw it twice. It was then shown on real processes, by holding `check` up between its reading of the map and its canaries.

**Cause.** `check` reads a canary through another member than the one that saved it. Until a new history has been filled, the map lists only the member that goes on. If the filling ended during the check, the send passed and nobody was left to read from.

**Fix.** With one member listed, it reads through that one, as a worker would.

**Cost.** None. **Guessed wrong:** 25 checks at once around `accept-loss`, with five empty nodes, did not show it.

**Test.** `regressions/operator/check_just_after_a_loss`, which failed without the fix.
