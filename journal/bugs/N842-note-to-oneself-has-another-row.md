# N842: the row that `fetch` prints for a note to oneself is not in `history`

Status: fixed

**Found by** the record's checker, run by a tester (a model): 262 notes in one run of 5,415 saved messages broke its rule that a printed row is listed. No other rule was broken.

**Cause.** N76's fix hid the received half of such a note from `Tx::history`, for the page's sake. `send` prints one row and `fetch` the other, so listing only one breaks the rule for either.

**Fix.** `history` lists both again, as 0.3.0 did. The page uses `Tx::thread`, which lists one.

**Cost.** `history` shows a note to oneself as sent and as received.

**Tests.** `a_note_to_oneself_is_listed_under_each_printed_row_and_goes_whole_by_either_row`. `regressions/device/note_to_oneself_twice` now asks the page.
