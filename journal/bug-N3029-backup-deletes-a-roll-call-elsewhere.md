# N3029: a backup carried `roll-call delete` to a device in use

Status: partly fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A phone took the backup of a laptop that had deleted a call. Its board then lacked those who were silent, and was marked partial.

**Cause.** As for [N3023](bug-N3023-backup-deletes-a-file-elsewhere.md): the note of a deleted call did not count as a deletion.

**Fix.** A device in use passes over it. That costs nothing.

**What is left.** A deleted call that the worker has answered is still taken, since it holds that answer. No attempt was made to part the two, and no test shows it.

**Test.** `regressions/device/backup_empties_other_devices_board`.
