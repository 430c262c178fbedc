# N208: a backup that was copied over an open store went unnoticed

Status: fixed

**Found by** the tester of the device's fixes (a model), in the fix for K7.

**How it showed.** `cp` keeps the inode, so the page went on saying `queued`. The store was then corrupt, and `sync` exited 0 having sent nothing.

**Cause.** K7's fix compared only inodes.

**Fix.** Whenever `mail.db` has changed, a commit first reads the last row used from that file alone, past the log and the cache. If that has gone down, every write fails with `Error::Replaced`.

**Cost.** One more connection is opened at the start, and after each checkpoint.

**Tests.** `nothing_is_queued_into_a_store_that_a_backup_has_been_copied_over`, and `backup_copied_over_open_page`.

**A backup with the same messages.** That fix missed it, and the open program's log was still laid over the copy, which made a mixture of the two. The first commit in each empty log now counts it, in `tally`.
So the main file alone has the store's count, or one less. A count that falls is a replacement, a process that has noticed one does not checkpoint as it closes, and a log that cannot continue the main file is set aside at the next opening.
A backup that is at most one log old cannot be told from the file that the log continues, and is as good as that.
The tests are `a_backup_with_the_same_messages_is_noticed_too`, which had been expected to fail, and `a_log_is_never_laid_over_a_backup`.
