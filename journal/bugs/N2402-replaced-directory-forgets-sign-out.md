# N2402: locks that came back after a loss were not deposited with new directory nodes

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes.

**How it showed.** The only swarm was lost, the directory's nodes were replaced, and the swarm was lost again. A signed-out device then read new mail.

**Cause and fix.** It is the second half of [N2440](N2440-new-directory-nodes-lack-sign-outs.md), which another tester found at the same time.

**Tests.** `regressions/known/replaced_directory_forgets_sign_out`, and `a_shard_gives_back_deposits_…` in the simulator.
