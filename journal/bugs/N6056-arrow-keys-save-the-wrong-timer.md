# N6056: arrow keys save the wrong period for a group's timer

Status: open

**Found by** the tester of the pages (a model).

**How it showed.** An admin pressed Down three times to choose 7 days. The group got three changes, and was left with 1 hour. That happened in three runs of three.

**Cause,** from reading. `seizure.js` saves whenever the list changes. While a save waits, a redraw puts the old value back, so the next key starts from there.

**Fix to try.** Save only when a button is pressed. A redraw must also leave an unsaved choice alone. No fix has been tried.

**Test.** It has no script.
