# N2981: in the web app, strangers' texts could fill a nearly full disk

Status: fixed

**Found by** the tester of the web app (a model), who named it as another place with [N1894](N1894-files-fill-a-phone.md)'s mistake. That fix covered only files.

**Cause.** The limit on strangers reads the browser's quota, which does not shrink with the disk's room.

**Fix.** Each time the site has grown by 4 MiB, the room is proved by writing. A short proof is what the core is then told. It is repeated at most once a minute, until there is room.

**Rejected.** Proving room for each stranger's text, which would write 32 MiB every 3 s during a catch-up.

**Cost.** Up to 48 MiB are written, and never flushed, for each such proof. Growth is looked at every 5 s, so texts that come faster can still take the last room.

**Test.** `browser/room.test.js`, on a made-up disk. It failed without the fix. No real flood was tried.
