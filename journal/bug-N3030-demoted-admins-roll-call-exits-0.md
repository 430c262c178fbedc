# N3030: an admin who was demoted unawares calls the roll, and is not told that nobody can answer

Status: open

**Found by** the tester of clients (a model), on real processes. `roll-call start --wait` exited with 0. Members got the order only as an urgent post.

**Cause.** The device checks that it is an admin's only when it queues the order, and the swarm takes any member's post.

**Fix.** None was tried, since it was found too late. The one to try fetches the record before the command reports.

**Test.** `groups/demoted_admins_roll_call_exits_0`, which is expected to fail.
