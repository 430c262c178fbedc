# N2561: a restored board calls a reinstated worker revoked

Status: open

**Found by** the tester of the last fixes (a model), on real processes. The worker had also signed a device out. Until the first sync, the board discounted their "safe", and showed the call for help that it had ended.

**Cause.** A revocation's date is kept after a reinstatement, and goes into a backup with the person's moves. Since N2542's fix, a device with no book takes it for a revocation in force.

**Why it is open.** It was found too late for a fix to be tried.

**Test.** `regressions/groups/restored_board_revokes_reinstated`, expected to fail.
