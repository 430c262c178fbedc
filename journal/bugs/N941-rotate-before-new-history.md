# N941: `pass rotate` between a restore and `new-history` started a revoked pass again

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** A thief's invite worked again. `new-history` then revoked it, and with it the invite that had just been handed out.

**Cause.** The new pass's number came from the restored map alone.

**Fix.** `pass rotate` and `replace-key` first put the passes back as the folder knows them. `invite` refuses a pass that the folder knows to be revoked.

**Tests.** `a_new_pass_or_key_before_the_new_history_…`, in the operator's tests, and `regressions/operator/rotate_before_new_history`.
