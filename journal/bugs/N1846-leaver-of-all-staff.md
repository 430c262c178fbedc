# N1846: whoever left `all-staff` heard of no revocation

Status: fixed

**Found by** the tester of staff (a model). Zoe left `all-staff`. A thief's urgent mail from a revoked colleague's phone then reached her under his name.

**Cause.** The book is sealed for that group, and her device went on trusting the rows that it had.

**Fix.** Leaving that group is refused, and so is removing somebody who is enrolled. That alone would miss those who have left already, or who run 0.5.0. So the registrar also puts back whoever is missing,
after reading the book and their lock, since another of its devices may be revoking them. Until then the device reads the lock of each colleague who writes to it, and takes the ruling from there.
Dropping all names on such a device was weighed. A revoked person's own history would have lost them too.

**Cost.** Nobody can leave `all-staff`. The registrar compares its rows with that group after each of its records. A device that is out of it makes a request for each colleague's letter.

**Left.** Until it is put back, that device's `staff list` is out of date about those who have not written to it.

**Tests.** `in_force::nobody_leaves_all_staff_…`, which fails if no lock is read, and `groups/leaver_of_all_staff_trusts_the_revoked`.
