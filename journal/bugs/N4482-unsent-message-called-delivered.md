# A message that never left was called delivered

Status: fixed

**Found by** a tester (a model), with [features in pairs](../checks/corrections-and-backlogs.md).

**Cause.** A home that has gone back to a copy uses its numbers again. If the first new message was not sent and the next arrived, the reader's run grew over the old letter with that number, and took the later time.

**Fix.** Only a saved message can be delivered. A message that is saved under a reused number, and expires unread just before the next arrives, can still be called delivered.

**Test.** `regressions/device/unsent_message_is_called_delivered.py`.
