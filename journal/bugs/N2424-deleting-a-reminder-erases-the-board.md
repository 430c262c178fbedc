# N2424: deleting a reminder erased the board

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** Under a timer, the order's text had gone. The caller cancelled a mistyped reminder and deleted it. The call went too, with its saved calls for help.

**Cause.** A call went with its last remaining post, whichever that was.

**Fix.** A call remembers which of its posts were withdrawn: deleted by hand, or cancelled and then erased. It goes with its last post only if that is the order, or if all were withdrawn. The same holds on a member's device.

**Cost.** Once a timer has ended the order, it takes `roll-call delete`, or deleting the conversation, to remove the call.

**Test.** `groups/deleting_a_reminder_erases_the_board`.
