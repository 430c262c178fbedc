# N2360: a backup lacked a file that was saved ahead of a backlog

Status: fixed

**Found by** a tester (a model), as a lead.

**How it showed.** The restored device had the message without its file.

**Cause.** A backup took the parts only of a message that was done. One that is ahead of a backlog is whole before that.

**Fix.** It takes those of any message that is whole.

**Cost.** None.

**Tests.** `a_backup_holds_a_file_that_was_saved_ahead_of_a_backlog`.
