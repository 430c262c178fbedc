# N2726: a revoked person got a new invite when their ID lost its zero

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** `0999` was revoked. The spreadsheet saved that row as `999`, and the import invited a new person.

**Cause.** The check for reformatted IDs passed over the revoked.

**Fix.** It covers them too.

**Cost.** A newcomer cannot have an ID that is the same number as a leaver's, unless the file keeps both rows.

**Test.** `regressions/groups/dropped_zero_invites_the_revoked`.
