# N1832: mail that was sent during a sign-out was printed as a thief's

- **Found by:** the tester of the record (a model).
- **How it showed:** 2 of 126 messages from the device that stayed were printed with `signed_out`.
- **Cause:** As read: a head that was sealed just before the sign-out lacks the new key's word, and the lock could be saved before it. The claim for it came after the line had been printed.
- **Fix:** The lock is offered once those heads' first attempts have ended, or are being repeated.
- **Test:** `a_sign_out_lets_mail_that_is_under_way_go_first_but_waits_for_no_retry`.
- **Cost, and what is left:** Such a sign-out is later by a round trip, or by one retry's wait. Mail that is held up for longer is still in doubt until its claim comes.
