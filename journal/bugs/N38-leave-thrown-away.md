# An admin's device threw a saved leave away

Status: fixed

**Found by** the tester of groups (a model). A restored admin, or one who had just been added again, synced with exit 0 and the leaver stayed in.

**Cause.** A leave was judged when it was read. If the list of groups or the invitation had not been tried by then, the device took itself for no
admin, and the cursor moved on.

**Fix.** A leave that cannot be judged yet is kept, up to 1,024 for a device, and judged once its group's record has been opened. So is one past the
64 that a group takes on trust.

**Test.** `standing::a_restored_admin_acts_on_leaves_that_it_read_before_its_list_of_groups`,
`standing::an_admin_who_has_just_come_back_acts_on_a_leave` in the simulator's tests of groups, seen to fail without the fix. On real processes:
`groups/leave_ignored_after_restore` and `groups/leave_ignored_by_returning_admin`.
