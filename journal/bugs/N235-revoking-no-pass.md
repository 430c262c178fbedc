# `pass revoke` confirmed a number that was never a pass

Status: fixed

**Found by** the tester who tried to break the operator's fixes (a model). After a new history, one of ten digits was left out. The command exited 0, and the leaked pass worked.

**Cause.** The directory takes any number below the newest for a repeat, and numbers now leap at a new history.

**Fix.** After a new history, the command refuses a number that guards do not accept, unless the network's log shows its revocation.

**Cost.** A repeat exits 3 if the log has lost that line.

**Tests.** `a_number_that_was_never_a_pass_is_not_called_revoked`, in the operator's tests, and `regressions/operator/revoking_no_pass_succeeds`.
