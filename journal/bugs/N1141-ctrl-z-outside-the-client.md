# N1141: Ctrl-Z on a command that was closing its store stopped the others

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** After one Ctrl-Z on `history`, `status`, `address` or `doctor`, `send` exited 1 or hung, with nothing queued. It took 2 to 40 random tries.

**Cause.** The last process to close a store locks `mail.db` itself. By then its client counted as gone, so the suspension was not put off, and nobody looked for that lock.
`address`, `doctor`, `repair` and `restore` also opened the store with no client, and so with no such care at all.

**Fix.** A suspension waits for the store to close, and for those commands' work on it. A command that SIGSTOP has caught with that lock is woken too.

**Cost.** Ctrl-Z on `doctor` or `repair` acts only once the store has been checked or rebuilt.

**Test.** `regressions/device/ctrl_z_outside_the_client`.
