# N3001: a returning member does not hand over a file whose upload spanned the backup

Status: fixed

**Found by** the tester of the core (a model), on real processes.

**How it showed.** An upload began before a backup, and was saved after it. Four members were restored, and the early parts expired unclaimed. The fifth returned over a retention later, and handed over a text but not the file.

**Cause.** A member offers only the entries after the cut, so not a lost head's earlier parts. The leader counts `PartsMissing` as taken.

**Fix.** While it reads its log, the member remembers the parts that the shard had kept. A lost head is offered after all the parts that it claims, and the leader passes over those that it has.
Starting again on `PartsMissing` was rejected on paper: a damaged part would hold up the rest of the log for good.

**Cost.** Eight bytes of memory for each part in the log, and some parts travel needlessly. A post's file can still be passed over if its record comes back on the last day of the member's wait, since its parts were taken first.

**Tests.** `regressions/known/hand_over_omits_earlier_parts`, and `a_file_is_handed_over_whole_…` in the simulator. Both failed before.
