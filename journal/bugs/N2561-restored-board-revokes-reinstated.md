# N2561: a restored board calls a reinstated worker revoked

Status: fixed

**Found by** the tester of the last fixes (a model), on real processes. The worker had also signed a device out. Until the first sync, the board discounted their "safe", and showed the call for help that it had ended.

**Cause.** A revocation's date is kept after a reinstatement, and goes into a backup with the person's moves. Since N2542's fix, a device with no book takes it for a revocation in force.

**Fix.** A backup carries the ruling as the book has it, not as the lock was when it was last read. That also covers the reverse: somebody who is revoked, and whose lock has yet to be read. A board from a backup is `incomplete` until the first sync.

**Cost.** The restored device reads those locks again.

**Test.** `regressions/groups/restored_board_revokes_reinstated`.
