# N623: `repair` said that nothing was lost, and had lost a queued leave

Status: fixed

**Found by** the tester of groups (a model), by zeroing pages of `mail.db`.

**How it showed.** The group's row was lost. The admin never heard of the leave, and the worker was a member again.

**Cause.** The repair passed over every group that was not active, and the list then brought the seat back.

**Fix.** If the conversation says that the worker has left, the repair gives up the seats that the stored list has, and so no later one. If either of those is lost too, it says that a leave may be.

**Tests.** `mending::a_queued_leave_outlives_its_groups_row`, and `regressions/groups/repair_forgets_leave`.
