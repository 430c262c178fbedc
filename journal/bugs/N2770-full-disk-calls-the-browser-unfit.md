# N2770: on a full disk, the web app called the browser unfit

Status: fixed

**Found by** the tester of clients (a model), who saw it twice but not in 8 direct tries.

**How it showed.** After a kill, the app said "This browser cannot keep Swarmpost's mail", and advised another browser, which would have neither the key nor the unsent mail. It repeated in 2 of 12 starts if the disk was filled after Chromium had started, and in none of 6 if before.

**Cause.** Any failure of `getDirectory` was taken for a private window's refusal. On a full disk Chromium gives `InvalidStateError`.

**Fix.** Only the errors that private windows are known to give mean unfit. Any other, and a store that fails to open for I/O, says to free room and not to clear the browser's data. Opening a store also set `auto_vacuum` each time, which is a write. Now only a new store has it set.

**A wrong guess.** In two of those runs the app came back with no key. A marker file and the service worker's cache had gone too, so Chromium had evicted the whole site, as [the manual](../../docs/worker/web-app.md) says that it may.

**Cost.** None.

**Test.** "a browser that a full disk keeps from its files…" in `browser/app-stores.test.js`. The write at opening has no test.
