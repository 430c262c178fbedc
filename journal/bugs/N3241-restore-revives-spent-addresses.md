# N3241: after a restore, a spent list of addresses stopped all mail

Status: fixed

**Found by** the tester of the operator's tools (a model), on real processes. A `renumber` was rolled back by restoring every node, and a directory node that had joined after the backup was admitted again. After two restarts no mail moved.

**Cause.** A list that the roster had caught up with was dropped only from memory. The restored roster had the older cards, so the copy on that node's disk counted again, and was passed on to all.

**Fix.** A node also drops the list from its disk, once it has stored a map that has caught up with it. Doing so sooner could leave it with neither after a power cut.

**Cost.** One small write after a `renumber`. A node that was switched off before it had such a map still has the list, since it cannot know that it is spent.

**Test.** `regressions/operator/restore_revives_spent_addresses`, which failed without the fix.

The script in CI waits longer than the tester's: 120 s for the status in place of 15, and 30 s for the read in place of 10. The outage had no end, so it still fails without the fix. The tester's own passed once with the fix.
