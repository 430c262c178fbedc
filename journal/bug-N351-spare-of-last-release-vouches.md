# N351: a spare device from before the upgrade still vouches for a lost removal

Status: open

**Found by** the tester who tried to break the second set of fixes (a model). It is N221 on devices that were restored under 0.3.0.

**How it shows.** An admin's two devices are upgraded, and both sync. One removes somebody, and a restore loses that. The other's plain `sync`
vouches for the group, and the removed person reads the next post. 0.3.0 leaks that post too.

**Cause.** A device notes that its owner has several only when it first reads a list that it did not write. A device that did so under 0.3.0 has
`renewed_at` set already, so neither ever notes it, even on finding the other's later writes.

**Test.** `regressions/groups/spare_of_last_release_vouches`.
