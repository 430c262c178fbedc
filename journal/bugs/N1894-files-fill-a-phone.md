# N1894: files fill a nearly full phone, and texts stop

Status: fixed

**Found by** the tester of the web app (a model).

**How it shows.** With 20 MB free under the browser, four files of 6 MB leave no room for a text.

**Cause.** `room.js` probes with a sparse file, which tests the quota and not the disk.

**Fix.** Before the core takes or fetches a file, it has the room for that and for the texts' reserve written with real bytes, and then freed. The answer is kept for 3 s.

**Rejected.** Ballast would take its room for good, on phones that are short of it, and would act only once a write had failed. Writing at every look at the quota would make texts pay too.

**What failed.** The first version kept one probe open. The test of a full quota then failed: an open file keeps the quota that it once had.

**Cost.** While files move, over 32 MiB are written every 3 s. They are never flushed. That has not been timed on a phone.

**Test.** "files wait, and texts move…" in `browser/app-stores.test.js`, on a simulated disk. The finder's script, on a real small disk, passes too.
