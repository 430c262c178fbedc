# N2982: going back during a slow restore opened the web app's store twice

Status: fixed

**Found by** the tester of the web app (a model), in the code. With a restore that was slowed down, Chromium then showed it. No damage was seen, but the file system's library forbids two connections.

**Cause.** **Back** starts the app afresh, which opens the store if the key is there. The restore then opened it too.

**Fix.** The button does nothing while a restore runs.

**Cost.** None.

**Test.** "going back during a slow restore…" in `browser/app-stores.test.js`. It counted two openings without the fix.
