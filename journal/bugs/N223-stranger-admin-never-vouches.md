# An admin who has not taken a group up does not vouch for it

Status: fixed

**Found by** the tester of the fixes to groups (a model). After a loss, posts wait although every admin has synced.

**Cause.** A device writes nothing that a stranger's group could see, so it gives no word.

**Fix.** Vouching for any unmarked record would let a stranger learn when a worker is online, on a network that has ever had a loss. But no stranger can
bring a new loss about. So a device that had read the group before the loss gives its word, and marks the record if it is the last. **Cost:** after each real
loss, a stranger's group of which the worker is an admin can see up to six writes of theirs.

An admin who first meets a stranger's group after the loss is still asked to run `group join`: to their device it is any stranger's new group.

**Test.** `vouching::an_admin_who_never_took_the_group_up_vouches_for_a_loss_that_they_lived_through` in the simulator's tests of groups, seen to fail without
the fix, and `…a_loss_from_before_a_strangers_group_was_met_gets_it_no_word`. On real processes: `groups/unconfirmed_admin_never_vouches`.

**Since N221's last fix** no device vouches unasked, so such an admin is asked like any other, and the six writes are gone.
