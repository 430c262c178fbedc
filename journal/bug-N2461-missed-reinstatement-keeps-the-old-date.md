# N2461: a reader who missed a reinstatement kept the first revocation's date

Status: fixed

**Found by** the seeded test of boards, in the simulator (seed 5).

**How it showed.** Somebody was revoked, reinstated and revoked again. A device that had not connected in between weighed their answers by the first date, and the caller's other devices by the second. Letters were judged likewise.

**Cause.** A lock was read again when the book turned somebody from active to revoked, and this device saw only revoked and revoked.

**Fix.** It is read whenever the book has a new ruling on a revoked address.

**Cost.** One more read of a lock, by devices that have that person's mail, when a revoked person is revoked again or replaced.

**Test.** `a_reader_who_misses_a_reinstatement_goes_by_the_second_revocation`, in the simulator's `staff` tests.
