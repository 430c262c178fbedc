# A withdrawal that had been given up could never be sent

Status: fixed

**Found by** a tester (a model), with [features in pairs](../checks/corrections-and-backlogs.md).

**Cause.** A restore from a backup gives up unsent mail, as does a `cancel` after an attempt. The withdrawal still stood on that device, so `withdraw` only returned its row, and exited with 4.

**Fix.** `withdraw` queues it again.

**Test.** `regressions/device/given_up_withdrawal_never_goes.py`.
