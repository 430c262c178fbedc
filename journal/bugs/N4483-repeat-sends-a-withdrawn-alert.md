# A feed's repeat sent an alert that had been withdrawn

Status: fixed

**Found by** a tester (a model), with [features in pairs](../checks/corrections-and-backlogs.md).

**Cause.** Withdrawing an unsent message only cancelled it, and a send under the same ID queues a cancelled message again.

**Fix.** The device notes the withdrawal, although it sends no letter.

**Test.** `regressions/device/repeat_sends_a_withdrawn_alert.py`.
