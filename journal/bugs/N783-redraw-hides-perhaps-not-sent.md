# N783: a failed redraw could hide "Perhaps not sent"

Status: fixed

**Found by** a browser test that failed now and then.

**Cause, from reading.** `ui` stored a message and ended before it answered. The change had begun a redraw, whose failure came last and replaced the warning.

**Fix.** An error of the page's own work does not replace one that is shown for the worker's action.

**Test.** "a text stays in the box if the program ends before the program's answer has come" in `browser/keeping.test.js`, which shows it only when the two race.
