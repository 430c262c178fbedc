# N1894: files fill a nearly full phone, and texts stop

Status: open

**Found by** the tester of the web app (a model).

**How it shows.** With 20 MB free under the browser, four files of 6 MB leave no room for a text.

**Cause.** `room.js` probes with a sparse file, which tests the quota and not the disk.

**A fix to try.** Keep a file of real bytes as ballast. When a write fails for lack of room, free it and hold files back.

**Test.** None yet. It needs a small disk under the browser.
