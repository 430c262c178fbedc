# N2225: a `drop` that had failed later deleted newer mail

Status: fixed

**Found by** the second tester of the fixes, by a recorded load (a model).

**How it showed.** A following laptop lost its link, and `drop` exited with 5. When the link came back, it dropped a text that was written since, which the phone never got. 0.5.0 does the same.

**Cause.** The request lives on in the process that owns the home, and each try took the newest cursor.

**Fix.** A drop stops at the last item that had been fetched when it was asked for. The mail that the worker meant to drop can still go after the command has given up.

**Cost.** Mail that comes while a drop waits needs another.

**Tests.** `regressions/device/failed_drop_deletes_later_mail`.
