# N202: damage lost the page's unqueued mail, and `repair` called it a setting

Status: fixed

**Found by** the tester who tried to break the page's fixes (a model). It came with the fix for [K9](K9-page-loses-what-it-prepares.md).

**How it showed.** Such mail stayed in `mail.db-wal`, where damage looks like a power cut. After one flipped bit in its list, `repair` said "Settings: 1".

**Cause.** It is kept among the settings, which the fixes for K6 and N29 did not treat as mail.

**Fix.** Storing one empties the log. Each carries a copy of its own entry, from which `repair` makes the list again, and a count of them is kept apart. One that is really gone counts as unsent mail that was lost. It costs a checkpoint for each.

**Test.** `a_repair_brings_back_what_the_page_left_or_counts_it_as_lost`, which was not run without the fix; the tester's script showed the bug. `regressions/known/wal_loses_preparing_mail` was wrong before, and is right.
