# An admin's own leave was a removal on their other device

Status: fixed

**Found by** the tester of groups (a model). The second device said "you were removed" for good.

**Cause.** An empty leaf does not say why it is empty, and the worker's list came too late to change the verdict.

**Fix.** The device reads the list when it finds itself out. If the seat was given up, it has left, and the event is taken back.

**Test.** `standing::an_admins_own_leave_is_no_removal_on_their_other_device` in the simulator's tests of groups, seen to fail without the fix. On
real processes: `groups/own_leave_shown_as_removal`.
