# N1895: the phrase cannot replace the web app's damaged store or key

Status: open

**Found by** the tester of the web app (a model).

**How it shows.** With one block zeroed, the app offers no restore, or advises `swarmpost repair`.

**Cause.** Only a failure to open, with the word "damaged", leads to the restore. `Files::key` passes on SQLite's own words.

**A fix to try.** Offer the restore after any damage error, and reset `key.db` when the phrase is that of the store which is there.

**Test.** None yet.
