# A held removal vanished behind a leave

Status: fixed

**Found by** the tester of groups (a model). An admin removed somebody and left, offline. The removal was held, the leave went, and `sync` exited 0
with the person still in.

**Cause.** Neither leaving nor stepping down looked at open questions, and those of somebody who was out of a group were hidden.

**Fix.** A leave waits while a question is open, and a stepping down is held with it. Questions are shown whatever the worker's standing, and one that
is dropped when they are put out is reported as rejected. So `sync` on a removed admin's device exits 3 until they cancel a removal that failed.

**Test.** `standing::leaving_and_stepping_down_wait_while_a_removal_is_held` in the simulator's tests of groups, seen to fail without the fix. On real
processes: `groups/held_removal_vanishes_with_leave`.
