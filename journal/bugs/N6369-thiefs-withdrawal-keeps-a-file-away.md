# N6369: a thief's withdrawal kept a file from its reader

Status: fixed, and never released

**Found by** the tester of fixes (a model).

**How it showed.** The reader knew that the withdrawal was void, and the long text still waited until it expired.

**Cause.** The fix of [N6073](N6073-withdrawn-file-is-fetched.md) held the file before the theft was known, and nothing wanted it again.

**Fix.** Such files are reviewed whenever a lock has been read, and at the end of the worker's mailbox.

**Test.** `revising::a_file_that_a_thief_has_withdrawn_…`.
