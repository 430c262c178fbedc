# `new-history` was refused because of its own merge

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. It exited with 3, "the network has changed meanwhile".

**Cause.** Its merge put back a decision that changed the signers, and it signed the history for the outgoing ones.

**Fix.** After that refusal it signs again for the newest map, until its timeout. `start-over` shares the code.

**Cost.** None.

**Test.** `regressions/operator/new_history_trips_on_its_own_merge`, which failed without the fix. The bug is a race, so it restores five times.
