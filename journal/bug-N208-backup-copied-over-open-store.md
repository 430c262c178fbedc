# N208: a backup that was copied over an open store went unnoticed

Status: partly fixed

**Found by** the tester of the device's fixes (a model), in the fix for K7.

**How it showed.** `cp` keeps the inode, so the page went on saying `queued`. The store was then corrupt, and `sync` exited 0 having sent nothing.

**Cause.** K7's fix compared only inodes.

**Fix.** Whenever `mail.db` has changed, a commit first reads the last row used from that file alone, past the log and the cache. If that has gone down, every write fails with `Error::Replaced`.

**Cost.** One more connection is opened at the start, and after each checkpoint.

**Tests.** `nothing_is_queued_into_a_store_that_a_backup_has_been_copied_over`, and `backup_copied_over_open_page`.

**What is left.** A backup since which no message was stored is not noticed. The open program's log is still laid over the copy, which can leave a store that needs `repair`. `open_n208_a_backup_with_the_same_messages_is_noticed_too` shows the first.
