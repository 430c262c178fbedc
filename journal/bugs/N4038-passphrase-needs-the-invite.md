# N4038: replacing a forgotten passphrase took the invite

Status: fixed

**Found by** a tester (a model), in the web app.

**Cause.** It was a restore like any other, which parses an invite first. If the store was there, that invite was then never used.

**Fix.** With no invite, the phrase opens the store, and the invite is read from there. A damaged store still needs one, and the app says so.

**Test.** "the phrase alone replaces a forgotten passphrase" in `browser/app-entrance.test.js`.
