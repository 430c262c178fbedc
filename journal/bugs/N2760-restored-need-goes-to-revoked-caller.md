# N2760: a restored device sent a withheld call for help to the revoked caller

Status: fixed

**Found by** a reader of the fixes to boards (a model), and then shown on real processes.

**How it showed.** After `restore --backup`, the answer was `queued`, and the next sync sent it. Only the caller's lock refused it.

**Cause.** N2425's fix. A backup kept an unsent answer, but not that it was withheld. A device with no book also took nobody for revoked.

**Fix.** A backup marks it. It leaves once the book vouches for the caller, not whenever no revocation is known.

**Cost.** Backups become version 4, since an earlier program would pass over such an answer.

**Test.** `regressions/groups/restored_need_reaches_revoked_caller`.
