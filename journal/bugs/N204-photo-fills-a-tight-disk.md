# N204: a photo on the page filled a tight disk, and stopped all mail

Status: fixed

**Found by** the tester who tried to break the page's fixes (a model). It came with the fix for [K9](K9-page-loses-what-it-prepares.md).

**How it showed.** With under twice the picture's size free, the store and its log took the last byte. It said "Preparing" for good, and `sync`, `send` and `fetch` exited 1. With under 32 MB free any photo stuck in the same way.

**Cause.** The original was stored with no look at the disk. A refusal for room was taken for a failure of the store, and tried for ever.

**Fix.** A file is taken only if three times its size and the usual margin are free; otherwise it goes back into the box, with the reason. A later refusal for room makes it "Not sent".

**Cost.** The page needs more free room for a photo than `send --photo` does.

**Test.** `regressions/known/tight_disk_photo_stops_mail` was wrong before, and is right. It now lets the page refuse the photo. CI has no test of this.
