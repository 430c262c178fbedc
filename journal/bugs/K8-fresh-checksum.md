# K8: an update gave a damaged row a fresh checksum

Status: fixed

**Found by** earlier work: it was a caveat in the manual, and a tester (a model) then showed it on real processes.

**How it showed.** One flipped bit in `outbox.doubted` turned a delivered message `refused`, and `repair` called the store sound.

**Cause.** The checksum is a generated column, so an update summed the damage. Reads did not look at it at all.

**Fix.** Each table has a trigger that checks the old row before an update, and fails with `Error::Damaged`. A damaged message is left as it is instead, so that it holds up no other.
Reads check too: a damaged message fails, and a damaged row of the outbox is `Unknown`.

**Cost.** One more XXH3 of a row for each update, and for each read of those two tables.

**Tests.** `a_damaged_row_is_not_believed_and_gets_no_fresh_checksum`, and `regressions/known/k8_damaged_row_gets_fresh_checksum`.
