# N2945: a caller's other device omits somebody who said "safe" and was then removed

Status: fixed

**Found by** the tester of staff (a model), in the code, and shown later on real processes. A call for help is listed regardless.

**Cause.** A device notes who was called when it gets the order, and by then that person was out.

**Fix.** A board also lists a "safe" from anybody whom the group's record names as having left or been removed. That is worked out when it is read, so it also covers somebody who joined while the order waited in the outbox.
Asking who was a member when the order was stored would be exact, but needs the swarm's word on where each record began, which a backup does not have.

**Cost.** A former member who is told a later call's ID can be listed as safe, marked "not in the group". The record names only 200 people in a step, and keeps only its latest steps. So a device that did not make the call says that its board is `incomplete` if it has a "safe" that it cannot place.

**Test.** `groups/second_board_drops_a_safe_leaver`, which was wrong without the fix.
