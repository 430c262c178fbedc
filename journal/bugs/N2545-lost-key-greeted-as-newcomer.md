# N2545: the web app greeted a worker whose key was lost as a newcomer

Status: fixed

**Found by** the tester of N1895's fix (a model), in a real browser.

**How it showed.** With the header of `key.db` damaged, the app showed **Join**, and said nothing of damage.

**Cause.** A missing `key.db` was made anew, empty, although a store was there.

**Fix.** A store without the key's table is damage, so the restore is offered. A founding that was cut short has that table, and can still begin again.

**Cost.** Somebody who has lost the phrase too must clear the site's data to join anew.

**Test.** "the phrase replaces a damaged store or key" in `browser/app-stores.test.js`.
