# N3029: a backup carried `roll-call delete` to a device in use

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A phone took the backup of a laptop that had deleted a call. Its board then lacked those who were silent, and was marked partial.

**Cause.** As for [N3023](N3023-backup-deletes-a-file-elsewhere.md): the note of a deleted call did not count as a deletion.

**Fix.** A device in use passes over it. That costs nothing.

**An answered call** must still be taken, since a later call for help has to reach its caller. Fetching the order undid that deletion, but a call that came by another backup or device stayed hidden. A device in use now takes only the answer, and shows the call once it hears of it by any way. Such a call is stored as deleted but not partial, which a real deletion never is, so no format changed.

**Tests.** `regressions/device/backup_empties_other_devices_board` and `backup_hides_answered_roll_call`, both seen to fail.
