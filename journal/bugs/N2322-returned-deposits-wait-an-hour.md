# N2322: deposits that came back after a loss were spread only an hour later

Status: fixed

**Found by** the simulator's new random runs of losses, on their first seed. It was a gap in the fix of [N2440](N2440-new-directory-nodes-lack-sign-outs.md).

**How it showed.** A swarm was lost twice, each time with another directory node's disk. A signed-out device then read mail.

**Cause.** The leader looked at what the directory lacked before it had applied the deposits that came back, and not again until its hourly survey.

**Fix.** It looks again once they are applied.

**Test.** `random_runs_of_losses_let_nobody_back_in_…`.
