# N14: `delete --conversation` took mail that was queued meanwhile

Status: fixed

**Found by** the tester of the device (a model).

**How it showed.** A message that was queued while the command was erasing pictures never went. `send`, `delete` and `sync` all exited 0.

**Cause.** The outbox was checked at the start, and the last transaction deleted whatever the conversation had by then.

**Fix.** Only the rows that were listed are deleted, and each is checked against the outbox in the transaction that deletes it. Mail that arrives meanwhile stays too.

**Cost.** None.

**Tests.** `mail_that_is_queued_after_a_conversation_was_listed_is_not_deleted_with_it`, and `regressions/device/delete_takes_unsent`.
