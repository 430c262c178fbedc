# N842: the row that `fetch` prints for a note to oneself is not in `history`

Status: open

**Found by** the record's checker, run by a tester (a model): 262 notes in one run of 5,415 saved messages broke its rule that a printed row is listed. No other rule was broken.

**Cause, guessed.** N76's fix lists such a note once, under the row that sent it. The one that the tester looked at was there under that row. Either `fetch` should print that row, or the rule should allow for it. Neither has been tried.

**Test.** `regressions/record/load` shows it. CI has none.
