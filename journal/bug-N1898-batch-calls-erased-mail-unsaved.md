# N1898: a batch calls saved mail unsaved once it has disappeared

Status: open

**Found by** the tester of field use (a model).

**How it shows.** `send --json-lines --wait` outlasts a timer, and exits with 4 though all has arrived.

**Cause.** `Outcomes` counts a row that is gone as unsaved.

**A fix to try.** Count each row when it leaves the outbox. Counting every missing row as saved would be wrong, since one may have been cancelled and deleted.

**Test.** `regressions/field/batch_calls_disappeared_mail_unsaved`, expected to fail.
