# `group leave --wait` exited 0 with the leaver still in

Status: fixed

**Found by** the tester of groups (a model). The leaver had been removed and added again at another leaf since they last connected.

**Cause.** The device found its old leaf taken and called the leave done, with the new invitation unread.

**Fix.** A leave reads the worker's own mailbox first. It then finds the new seat, and exits 3 as it does at the same leaf. That costs a leave one
read.

**Test.** `standing::a_leave_is_not_called_done_while_an_invitation_to_another_seat_lies_unread` in the simulator's tests of groups, seen to fail
without the fix. On real processes: `groups/leave_done_but_still_in`.
