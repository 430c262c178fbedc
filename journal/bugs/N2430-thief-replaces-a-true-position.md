# N2430: a signed-out thief replaced a true note and position

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A worker asked for help, and their phone was then signed out. The thief gave another position. A caller who fetched word of the sign-out and that answer in one sync had the thief's position for good, with no remark.

**Cause.** A reply was judged once, when it came, and merged into the board for good. N1841's fix let a call for help skip the wait for a lock that was being read. N1841, N1842 and N2131 had each added a table or a case for one order of events.

**Fix.** No verdict is stored. Each reply is kept with its endorser and the time at which it was saved, and a board weighs them against the lock whenever it is read. One table and an index replace five tables. A reply that comes while its sender's lock is being read is marked until that is done: such a call for help is shown at once, but beside an earlier one and not in its place. The day before a revocation, in which "safe" does not end a call for help, is now counted from when "safe" was saved, and not from when the caller's clock says that it was fetched. A true "safe" that knew of a signed-out call for help now ends it.

Keeping the old tables and judging again at each change of a lock was weighed. It needs a hook wherever the book, a lock, a copy or a backup brings news, and a missed hook is this bug again.

**Cost.** Up to 64 replies are kept for each person and call. Past that, one from the middle goes whose absence changes no verdict. Dropping the oldest would let a thief flush a true call for help, and dropping blindly from the middle would bring an ended one back, since an answer names only 31 before it.
Earlier boards are converted when `mail.db` opens. Their answers have no dates, so they keep the verdicts that they had. So does a copy from a device that runs 0.5.0, until the reply itself is fetched. Copies carry both forms. Backups are version 3.

**Test.** `groups/thief_replaces_a_true_position`. The simulator's `staff` tests have `boards::`, which plays random answers, seizures and reinstatements on four of a caller's devices with wrong clocks, against a model. `an_earlier_programs_board_is_adopted_whole` covers the conversion.
