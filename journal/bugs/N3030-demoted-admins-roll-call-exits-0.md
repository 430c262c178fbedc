# N3030: an admin who was demoted unawares calls the roll, and is not told that nobody can answer

Status: fixed

**Found by** the tester of clients (a model), on real processes. `roll-call start --wait` exited with 0. Members got the order only as an urgent post.

**Cause.** The device checks that it is an admin's only when it queues the order, and the swarm takes any member's post.

**Fix.** Once the order or reminder is saved, the command fetches the group's record. If the caller is no admin, it warns, and with `--wait` exits with 1. It is not 3, since the post was stored.
Fetching the record first would delay an urgent order, and could not help one that is written offline. Asking the swarm to refuse a post under any older record would tell it which posts are roll calls.

**Cost.** One more round trip before the command ends. If that does not fit in its time limit, the caller learns it from the board, which is `incomplete` after the next fetch. So does a caller on the page. Somebody who is demoted just after their order was saved is warned too, though it can be answered.

**Test.** `groups/demoted_admins_roll_call_exits_0`, which was wrong without the fix.
