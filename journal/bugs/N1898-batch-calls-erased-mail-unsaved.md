# N1898: a batch called saved mail unsaved once it had disappeared

Status: fixed

**Found by** the tester of field use (a model).

**How it showed.** `send --json-lines --wait` outlasted a timer, and exited with 4 though all had arrived.

**Cause.** `Outcomes` counted a row that was gone as unsaved. So did `sync`'s count, `wait_saved`, and a `send` of several files.

**Fix.** Erasing an outgoing message that is not saved keeps how it ended. Any other row that is gone was saved.

**Rejected.** Counting each row as it leaves the outbox, since the owner may die and lose the count. Keeping a note of each saved one would leave a trace of all that has disappeared.

**Cost.** One small row for each message that is deleted unsent.

**Tests.** `a_message_that_is_gone_counts_as_saved_only_if_it_was`, and `regressions/field/batch_calls_disappeared_mail_unsaved`.
