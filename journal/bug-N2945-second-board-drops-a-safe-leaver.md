# N2945: a caller's other device omits somebody who said "safe" and was then removed

Status: open

**Found by** the tester of staff (a model), in the code, and shown later on real processes. A call for help is listed regardless.

**Cause.** A device notes who was called when it gets the order, and by then that person was out.

**Fix.** None was tried, since it was shown too late. The one to try asks the group's record who was a member when the order was stored.

**Test.** `groups/second_board_drops_a_safe_leaver`, which is expected to fail.
