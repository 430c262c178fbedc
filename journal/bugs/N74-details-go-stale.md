# N74: a group's details kept old names, and its "Waiting" lines multiplied

Status: fixed

**Found by** the tester of the chat page (a model), in Chromium. A third cause has [its own entry](N74-queued-rename-takes-the-name.md).

**Cause.** The page redraws an element only when the data that it was drawn from changes. The members' list was not drawn from the contacts' names. And of two lines with the same words only one was remembered, so the other was never removed.

**Fix.** The names are part of that data, and equal lines are kept as a list. It costs nothing.

**Test.** "a group's details follow its members' names, and list no change that is done", in `browser/reading.test.js`. It fails on 0.3.0.
