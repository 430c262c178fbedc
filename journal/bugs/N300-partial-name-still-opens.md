# N300: part of a name still led to a message for somebody else

Status: fixed

**Found by** the tester who tried to break the fix for [N65](N65-search-opens-a-partial-match.md) (a model).

**How it showed.** Esc, "Ali" and Enter on a device with no Ali. The worker typed on without looking. The first line vanished, its Enter opened Khalid, and the second line went to him.

**Cause.** The fix moved the focus to the first partial match, where the next Enter opens it. Its author had thought of one line of typing, and not of two.

**Fix.** Enter on part of a name does nothing. What is typed next stays in the search, and matches nobody.

**Test.** "Enter in the search opens only a whole name" now types two more lines, and failed before this fix.
