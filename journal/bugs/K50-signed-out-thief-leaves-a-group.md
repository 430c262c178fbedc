# K50: a signed-out thief could take the owner out of a group

Status: fixed

**Found by** a trace of the simulator's test of [claims](../decisions/groups/signing-out.md#what-was-saved-before-a-move).

**Cause.** One way was known, and there were three.
1. A leave note bears only the address's signature, which the thief has.
2. A leave notice needs the new key, but only with an admin who has heard of the move. The owner's link can die between the lock and that word.
3. The thief wrote the leave into the old list, which the owner's device reads once more after the move. That device then left, with the new key. Only the test found this one.

| Option | |
|---|---|
| Members refuse a note without the new key | They have heard of different moves, and must all read one record alike |
| The owner puts the move on each record, as a note | It wakes every reader of every group, the thief can be first, and 0.4.0 would read the record otherwise |
| The owner asks to be let in again | Three more connections, and any leaver could keep such a ticket |
| **The admin's next record keeps a doubted leaver** | Chosen. Nothing changes on the wire |

**Fix.** An admin reads a leaver's lock before acting on a note or a notice. If a signed-out device still opens the leaf, the note alone puts nobody out: the leaf is sealed to the new key, and members are told that the person is in.
A real leave also comes as a notice, with the new key or claimed by it. If a lost device made it, the restored one makes it again when it is invited. Meanwhile the owner's device stays a member, says why it waits, and then reads all that was posted.
Leaves in the old list are passed over.

**Cost.** Each leave costs each admin a fetch of one lock, and about one more of the record. If the leaver's swarm is down, the record waits for six fetches, or two if somebody is to be removed, and then believes the note.
Members see "left" until an admin connects.

**Tests.** `a_thief_who_is_signed_out_cannot_take_…`, which failed before the fix, and `the_owners_own_leave_holds_…`, in the simulator's `staff::cases`.
