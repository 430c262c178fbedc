# N500: a leave that a loss took was not sent again for a week

Status: fixed

**Found by** a tester of groups (a model), as a lead, and shown in the simulator.

**How it showed.** A member left, and their notice was saved. The network was restored before an admin read it. Everybody synced, and the leaver was still
a member, whose keys still worked. A leave of a stranger's group was never repeated at all.

**Cause.** After a loss the device fetched the record again, but still counted the admins as told.

**Fix.** When a device hears of a loss in its own swarm, it tells the admins again. That costs one notice for each admin. A loss in the admin's swarm alone
is not heard of, and there the weekly repeat mends it.

**Test.** `vouching::a_leave_whose_notice_was_lost_is_sent_again_at_once` in the simulator's tests of groups, seen to fail without the fix.
