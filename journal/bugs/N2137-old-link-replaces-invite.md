# N2137: an old link replaces the web app's working invite

Status: fixed

**Found by** the tester of clients (a model).

**How it shows.** A worker opens a link whose pass is revoked, and answers "Use it". Mail stops, the app says so, and the good invite is gone.

**Cause.** Only `rejoin` tries an invite before it keeps it.

**Fix.** A link's or a pasted invite is first tried by a core in memory, with a random key. One for another network is refused.

**Cost.** An invite can be changed only with a link to the network, as with `rejoin`.

**Test.** "a revoked invite is replaced…" in `browser/app.test.js`.
