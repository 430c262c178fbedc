# N2480: mail from before a revocation was called revoked for a while

Status: fixed

**Found by** the record of an organisation's day, on real processes.

**How it showed.** Posts that had borne their author's name said "This address is revoked" for over 40 s after her revocation.

**Cause.** The book can have a revocation before the lock does. The reader's one look at the lock then brought no date. With no look under way, all that person's mail counted as revoked, until the book was next read.

**Fix.** Such mail is `unchecked` until the lock has the revocation, and a board with such answers is `incomplete`. The lock is read again with the usual back-off, up to 12 times, and after that whenever the book is. Keeping the look open was weighed: notices and timed mail wait for an open look, and the registrar may be away for days.

**Cost.** Up to 11 more small reads. A thief's mail is also `unchecked`, with no name, until the lock has the revocation.

**Test.** `a_reader_who_has_a_revocation_before_the_lock_does_goes_on_checking_earlier_mail`, in the simulator's `staff` tests.
