# N935: clicks on Cancel did nothing while a file was uploaded

Status: fixed

**Found by** the tester of the clients (a model).

**How it showed.** 16 of 24 clicks were lost, and the file went on.

**Cause.** Each step of progress drew the message anew, so press and release met different buttons.

**Fix.** A list is not redrawn while one of its buttons is held down, for a second at most.

**Tests.** `browser/details.test.js`, and `regressions/device/cancel_click_lost`.
