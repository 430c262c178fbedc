# N991: a store's log could be laid over a backup from just after a deletion

Status: fixed

**Found by** reading.

**Cause.** The first commit in each empty log counts it, which ties the log to its main file. Erasing ends with a commit of its own, which began a log and did not count it. Two different main files then had one count.

**Fix.** Those commits count too. So does any commit that finds all of the log moved into the main file, since SQLite may then restart the log without emptying it, as it does after 1,000 pages.
A writer cannot ask that inside its transaction, so it asks on a second connection. Reading the main file's own count instead was rejected: before a checkpoint is synced, a power cut could take that back, and a sound log would be set aside.

**Cost.** One short connection, for the first commit after a checkpoint.

**Tests.** `a_log_is_not_laid_over_a_backup_from_just_after_a_deletion` and `a_log_that_sqlite_has_restarted_…`, in `swarmpost-client`.
