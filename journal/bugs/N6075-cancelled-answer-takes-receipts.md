# N6075: a cancelled answer took its receipts with it

Status: fixed

**Found by** the tester of letters (a model).

**How it showed.** A reader cancelled their first answer, and their next two confirmed nothing.

**Cause.** One letter is chosen to carry receipts, and it counted as having told them whatever became of it.

**Fix.** Other letters carry them unless the chosen one is on its way or saved.

**Test.** `revising::receipts_outlive_a_cancelled_answer`.
