# N2503: readers from version 8 of the store held timed mail for 14 days

Status: fixed as far as it can be

**Found by** the tester of the groups' fixes (a model).

**How it showed.** After the upgrade, mail that a program had taken and come back for did not disappear.

**Cause.** N2422's fix gave that reader a name and a new place, and left its nameless one.

**Tried.** A new reader took over the nearest nameless place before its own. That [lost mail](N2660-new-reader-takes-anothers-place.md), and was undone.

**Why no fix is possible.** A reader was last heard at place 3, and a token without a name comes for place 5. It may be that reader's, or a second program's while the first is down. The store and the request are the same in both cases, and in the second the mail must stay.
It ends by itself 14 days after the upgrade. No release wrote such readers.

**Test**, expected to fail: `open_n2503_…` in `swarmpost-mail`.

**In 0.7.0.** No release wrote that state, and it ended 14 days after such a home was opened. The issue is closed.
