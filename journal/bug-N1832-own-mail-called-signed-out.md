# N1832: mail that was sent during a sign-out was printed as a thief's

- **Found by:** the tester of the record (a model).
- **How it showed:** 2 of 126 messages from the device that stayed were printed with `signed_out`, and once 24 of 50.
- **Cause:** A letter under the key of a second sign-out overtook the word of that, and its reader knew only the first key. The first guess was a head that had been sealed before the sign-out. Holding the lock back for those left the script wrong in 3 runs of 3, and was undone.
- **Fix:** A key that the reader does not know, on a letter from somebody who has moved before, has their lock read. `fetch` waits for that.
- **Test:** `regressions/record/own_mail_called_signed_out` was wrong in 4 runs of 4 before, and right in 2 of 2 after. It is listed as open because of the race below. A test without a race was written, but passed on 0.5.0 too, and was dropped.
- **Cost, and what is left:** One read of a lock. A head that is sealed before a sign-out and saved after it is still in doubt until its claim comes.
