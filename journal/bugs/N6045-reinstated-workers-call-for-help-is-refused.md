# N6045: a reinstated worker's call for help was refused

Status: fixed

**Found by** the tester of orders (a model).

**How it showed.** A device had heard of a mistaken revocation, and not of its end. `roll-call need-help` exited with 3 and kept nothing. So did `send`.

**Cause.** Both went by the stored lock.

**Fix.** A call for help is queued whatever the lock says of a revocation. `send`, `correct`, `withdraw` and `got-it` first read the lock again if it says that.

**Cost.** Somebody who is still revoked can call for help with the ordinary program, and the board marks them as revoked. With no link, their `send` takes 10 s to fail.

**Test.** `staff::unaware::a_reinstated_workers_call_for_help_…`, which failed without the fix.
