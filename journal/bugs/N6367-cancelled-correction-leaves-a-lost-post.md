# N6367: a lost post never went again if its correction was cancelled

Status: fixed, and never released

**Found by** the tester of fixes (a model).

**How it showed.** After a loss the post was left out for a correction that only waited. Its author cancelled that, and the post said "saved".

**Cause.** The fix of [N6033](N6033-loss-revives-withdrawn-words.md) judged a lost letter only once.

**Fix.** Cancelling or deleting an unsaved revision judges its lost versions again. They go, unless a withdrawal may have left, and then their sender is told.

**Test.** `revising::lost_words_go_again_if_their_correction_is_cancelled`.
