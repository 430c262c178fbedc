# N948: after a history that fast clocks had begun, `new-history` was refused

Status: fixed, unless the backup is from before that history

**Found by** the tester of the operator's tools (a model).

**Cause.** A history must start above the last, and within an hour of the directory's clock.

**Fix.** It may also start within an hour of the directory's present version. A directory that knows nothing of the fast history cannot tell the operator's request from one by a wrong clock.

**Test.** `regressions/operator/history_from_a_fast_clock`.
