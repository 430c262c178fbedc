# N3001: a returning member does not hand over a file whose upload spanned the backup

Status: open

**Found by** the tester of the core (a model), on real processes.

**How it showed.** An upload began before a backup, and was saved after it. Four members were restored, and the early parts expired unclaimed. The fifth returned over a retention later, and handed over a text but not the file.

**Cause.** A member offers only the entries after the cut, so not a lost head's earlier parts. The leader counts `PartsMissing` as taken.

**Fix.** None has been tried.

**Test.** `regressions/known/hand_over_omits_earlier_parts`, which is expected to fail.
