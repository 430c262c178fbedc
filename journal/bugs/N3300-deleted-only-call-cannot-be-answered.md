# N3300: somebody who deleted their only roll call could not answer it again

Status: fixed

**Found by** a reader of the code (a model), and then shown on real processes. A worker asked for help, and deleted the call. `roll-call safe` exited with 2, and the caller's board said `needs help` for good. One who had said "safe" could not ask for help.

**Cause.** Since [N2940](N2940-need-misses-a-deleted-call.md) an answer spreads to deleted calls, but only from a call that is listed.

**Fix.** If no listed call is open or answered, the deleted one that was last answered is listed again, without its order, and takes the answer. Answering it while it stayed deleted would have needed a second way to report the answer, and to hold its note.

The first version did so for any caller and any answer, which caused [N3380](N3380-position-goes-to-a-blocked-deleted-caller.md).

**Cost.** The worker must delete it again. A call that was deleted unanswered still comes back only with a reminder.

**Test.** `groups/only_call_is_deleted_and_answered_again`, which was wrong without the fix.
