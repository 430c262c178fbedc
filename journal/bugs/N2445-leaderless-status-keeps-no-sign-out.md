# N2445: a status without a directory leader keeps no sign-outs

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. After a whole restore and `new-history`, a signed-out device read new mail.

**Cause.** The status skipped the deposits if there was no leader, though any directory node has them.

**Fix.** It always asks for them, and says so if the folder cannot keep them.

**Cost.** Such a status can take 5 s longer.

**Test.** `regressions/operator/leaderless_status_keeps_no_sign_out`, which failed without the fix.
