# N6326: a device that is restored from its backup in camp gets no letters by courier

Status: open

**Found by** the tester of staff and upgrades (a model).

**How it showed.** An enrolled worker ran `restore --backup` with no link. Fourteen trips never read their own mailbox, and a queued text never left. Each `open` exited with 0. Groups' posts and answers to roll calls did travel. A link mends it, and a restore from the phrase alone works. It affects anybody whose mailbox has a lock. 0.7.0 does the same.

**Cause,** from reading. A restore sets out to offer the worker's lock, and waits for the answer. A file carries only tasks that read a record, so the offer never goes.

**Fix to try.** Have a file read such a lock and end the restore on that answer, or have it carry the offer. Test a contact's lock after a loss too, since that can wait in the same state. No fix has been tried.

**Test.** `regressions/trials/courier/restored_backup_gets_no_mail_by_courier` shows it.
