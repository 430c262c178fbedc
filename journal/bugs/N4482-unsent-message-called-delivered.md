# A message that never left was called delivered

Status: fixed

**Found by** a tester (a model), with [features in pairs](../checks/corrections-and-backlogs.md).

**Cause.** A home that has gone back to a copy uses its numbers again. If the first new message was not sent and the next arrived, the reader's run grew over the old letter with that number, and took the later time.

**Fix.** At first, only a saved message could be delivered. That left one that was saved under a reused number and never fetched. A run now carries [a sum of its messages' marks](../decisions/device/receipts.md#numbers-that-are-used-again), which the sender checks.

**Test.** `regressions/device/unsent_message_is_called_delivered.py`, and three tests with a copy of a home in mail's `tests/receipts.rs`.
