# N2203: an enrolled device that was offline kept disappearing mail

Status: fixed

- **Found by:** the tester of this round's fixes (a model).
- **How it showed:** After one failed `fetch`, mail with a timer of 12 s was there 30 s later.
- **Cause:** The fix of N1825 made erasing wait for the book or a lock, with no limit.
- **Fix:** It waits for 10 s at most.
- **Test:** `regressions/device/offline_staff_device_erases_nothing`.
- **Cost, and what is left:** Word of a revocation that takes longer comes too late for that message.
