# N1151: `sync` called a photo not sent that was only being prepared

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** A photo was written on the page during a `sync`, which exited 3 and said that it was not sent. It then arrived.

**Cause.** `sync` counted all that was not yet in the outbox.

**Fix.** It counts what could not be queued. All that was written before it began is queued or has failed by then.

**Cost.** None.

**Test.** `regressions/device/sync_calls_preparing_not_sent`.
