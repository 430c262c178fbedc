# N2746: `new-history` failed on a backup that had 0.5.0

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. The folder had seen a sign-out since the upgrade. The command blamed a silent directory, and the status was Healthy while the signed-out device read on.

**Cause.** The fix of [N1804](N1804-restore-undoes-sign-out.md) gives the deposits back first. 0.5.0 refuses that request, and the refusal was taken for silence.

**Fix.** With such a directory the command goes on, and says that the sign-outs must wait for the upgrade. The status is Degraded until then.

**Test.** `regressions/known/new_history_fails_on_a_backup_of_last_release`.
