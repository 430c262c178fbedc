# N2125: a reminder was called saved with every node off

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** The order was given on a clock five minutes fast, which was then put right. `remind --wait` exited with 0 while the reminder was in the outbox. After a second `start`, `board` showed the first call.

**Cause.** Posts and calls were sorted by the caller's clock, and the command waited for the last post, which was the order. From reading: members sorted in the same way, so they would have kept the old words on top.

**Fix.** A reminder's label gives its place, which is after every post that its author knew of. A call that a device makes is listed as later than all of the worker's own that it knew. The caller's other devices date a call by when the swarm saved it, and a backup carries the order.

**Test.** `a_reminder_and_a_second_call_come_last_although_the_clock_was_set_back`, in the simulator's `staff` tests. On real processes: `groups/unsent_reminder_called_saved`, which fails without the fix.

**Cost.** A reminder is 12 bytes longer. 0.5.0 takes any ending of a label, and goes on sorting by time.
