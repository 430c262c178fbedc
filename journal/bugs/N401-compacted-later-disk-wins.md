# One later disk with a compacted log was elected, and overwrote the others

Status: fixed

**Found by** the tester of the core (a model).

**How it showed.** Everything was restored from a backup older than the retention. One member then started on its later disk, won elections, and sent the others its snapshot. Mail since the restore was gone, and the status was Healthy.

**Cause.** Logs were compared entry by entry, and a snapshot has none. So the higher term won.

**Fix.** A new history of maps gives every shard a lowest term, from its start, as an accepted loss does. A leader below that calls an election above it, so the sound logs are later than any that was given up.
Terms never fall along a log, so a snapshot contradicts an earlier entry with a higher term, and its holder is set aside. Before `new-history`, a suspect is not elected by a majority of current members that has not committed what it has compacted.

**Cost.** One election in each shard after `new-history`. While a member of 0.3.0 leads, the term stays low. Until `new-history` has been run, a later disk that returns while all the others are suspects can still win, which `open_k4_…` shows.

**Tests.** `a_disk_from_a_lost_future_that_has_compacted_its_log_wins_no_election`, in the simulator's schedules, and `regressions/operator/later_disk_wins_election`.
