# N6364: receipts for a repeat never showed

Status: fixed, and never released

**Found by** the tester of fixes (a model).

**How it showed.** An alert expired, and its feed repeated it. The reader's "Got it" named the repeat, which its sender had hidden. The row that a repeat printed was also gone after the next.

**Cause.** The fix of [N6063](N6063-earlier-words-from-a-device-that-is-behind.md) sent only the repeat.

**Fix.** The old letter is queued again behind the repeat, and the command answers with its row. "Got it" for a repeat also names the letter that it repeats.

**Cost.** A reader who had missed the alert gets the repeat first, as a correction, and then the old letter as superseded. The other order would let a command say "saved" while the repeat is refused.

**Test.** `revising::a_repeat_keeps_its_row_…`.
