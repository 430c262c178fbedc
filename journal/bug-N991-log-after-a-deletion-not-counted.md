# N991: a store's log could be laid over a backup from just after a deletion

Status: fixed, but for a log that SQLite restarts by itself

**Found by** reading.

**Cause.** The first commit in each empty log counts it, which ties the log to its main file. Erasing ends with a commit of its own, which began a log and did not count it. Two different main files then had one count.

**Fix.** Those commits count too. A log that passes SQLite's limit of 1,000 pages is restarted without being emptied, and is still not counted.

**Test.** `a_log_is_not_laid_over_a_backup_from_just_after_a_deletion`, in `swarmpost-client`.
