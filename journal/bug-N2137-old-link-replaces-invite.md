# N2137: an old link replaces the web app's working invite

Status: open

**Found by** the tester of clients (a model).

**How it shows.** A worker opens a link whose pass is revoked, and answers "Use it". Mail stops, the app says so, and the good invite is gone.

**Cause.** Only `rejoin` tries an invite before it keeps it.

**A fix to try.** Try it first on a core in memory, as a device that waits to be linked has.

**Test.** None yet.
