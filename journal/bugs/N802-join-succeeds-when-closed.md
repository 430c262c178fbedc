# N802: `group join --wait` exited 0 for a group that had been closed

Status: fixed

**Found by** a tester (a model), who was asked to break [N633's fix](N633-join-succeeds-when-removed.md).

**Cause and fix.** Only a removal counted against it. A close does too.

**Tests.** `joining_is_not_called_done_for_a_group_that_has_been_closed`, and `regressions/groups/join_succeeds_when_closed`.
