# N351: a spare device from before the upgrade still vouches for a lost removal

Status: fixed

**Found by** the tester who tried to break the second set of fixes (a model). It is N221 on devices that were restored under 0.3.0.

**How it shows.** An admin's two devices are upgraded, and both sync. One removes somebody, and a restore loses that. The other's plain `sync`
vouches for the group, and the removed person reads the next post. 0.3.0 leaks that post too.

**Cause.** A device notes that its owner has several only when it first reads a list that it did not write. A device that did so under 0.3.0 has
`renewed_at` set already, so neither ever notes it, even on finding the other's later writes.

**Fix.** A device now notes each record of the list that it makes, and any other in force means another device. Earlier releases noted none, so a home of
theirs never counts as the only one. **Cost:** after a loss, every admin whose home is from before 0.4.0 runs `group join` for each group, and is told to.
Having each device sign the list would spare most of them that, but would miss a device that stays on 0.3.0.

**Test.** `vouching::a_home_from_an_earlier_release_does_not_vouch_unasked` in the simulator's tests of groups, seen to fail without the fix. On real
processes: `groups/spare_of_last_release_vouches`.
