# N2423: after a loss, a `drop` that had failed deleted later mail

Status: fixed

**Found by** the tester of clients (a model).

**How it showed.** A following laptop's `drop` exited with 5. The network was restored, and a new text took a low number. The laptop came back and dropped it, and the phone never got it.

**Cause.** N2225's fix kept only the number at which the drop was to stop, and sent it with the newest cursor, which vouched for another history.

**Fix.** A drop keeps the whole cursor from when it was asked for. The swarm checks its tag, and so refuses it after any loss, whether or not the device has heard of that.

**Cost.** Such a drop must be asked for again.

**Tests.** `regressions/groups/failed_drop_deletes_mail_after_a_loss`.
