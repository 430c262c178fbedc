# N6015: `fetch --timeout 6` gave up in line, though its guard was answering

Status: fixed

**Found by** the tester of storms (a model).

**Cause.** Each word from the guard counted as progress, and in a long line those are up to 12 s apart.

**Fix.** The engine counts a step every half second for as long as it has a place whose next word is not late. `fetch`, `sync` and `courier carry` all go by those steps.

**Test.** `reaching::lines::every_second_in_line_is_progress_until_the_guard_falls_silent`.
