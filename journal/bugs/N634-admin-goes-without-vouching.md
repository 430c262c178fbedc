# After a loss, an admin could go without vouching, and their lost removal with them

Status: fixed

**Found by** the tester of groups (a model). An admin's device made their lost leave again, but not their lost removal. Or their spare device, which had never seen
the removal, stepped down. The remaining admin marked the record alone, and the removed person read new posts.

**Cause.** The first is N630. For the second, putting out an admin who had not vouched was held only if somebody else did it.

**Fix.** While a device may not give its owner's word, their stepping down is held, and confirming it gives the word. Their leave waits for `group join`, or for the answer
about a held removal. Leaving a stranger's group waits for nothing. **Cost:** one more command, for an admin with several devices who goes just after a loss.

**Test.** `vouching::an_admins_spare_device_neither_steps_down_nor_leaves_before_they_have_vouched`, and that of N630, in the simulator's tests of groups, seen to fail without the fix.
On real processes: `groups/departing_admin_drops_lost_removal` and `groups/spare_leaves_without_vouching`.
