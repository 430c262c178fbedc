# N700: a `repair` that was killed never said what it had lost

Status: fixed

**Found by** a tester (a model). Its script was lost, so this account is from the test.

**How it showed.** `repair` was killed once the new store was in place. The next one said that the store was sound, and that nothing was changed.

**Cause.** The account of the losses was only in memory.

**Fix.** It is stored in the new store, by the transaction that fills it, until `repair` has printed it.

**Test.** `a_rebuild_that_was_cut_short_still_gives_its_account`.
