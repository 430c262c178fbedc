# N1895: the phrase cannot replace the web app's damaged store or key

Status: fixed

**Found by** the tester of the web app (a model).

**How it shows.** With one block zeroed, the app offers no restore, or advises `swarmpost repair`.

**Cause.** Only a failure to open, with the word "damaged", leads to the restore. `Files::key` passes on SQLite's own words.

**Fix.** Every error and obstacle passes one function, which offers the restore if it tells of damage, and drops the advice to run a command. `key.db`'s errors are converted as the store's are, and a restore replaces it unless another identity's store is there. An empty store counts as damaged. A file whose header the pool cannot read is set aside, since it kept every other from opening.

**What failed.** The offer first reloaded the page before it showed the form, which lost what was typed meanwhile. It now reloads afterwards.

**Cost.** As before, a damaged store is set aside with its unsent mail.

**Test.** "the phrase replaces a damaged store or key" in `browser/app-stores.test.js`, with five kinds of damage.
