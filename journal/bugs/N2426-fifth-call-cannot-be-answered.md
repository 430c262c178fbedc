# N2426: a stranger's fifth call could never be answered

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A lead who was not yet a contact called the roll five times. The worker joined the group and asked for help. That answered the four oldest calls, and the current board said `silent`.

**Cause.** A device kept only the first four calls of a group that it had not accepted, and never looked at the others again.

**Fix.** Every call is kept. The limit is applied when they are listed, where only the last four and any that were answered show. It ends when the group is accepted or the caller becomes a contact.

**Cost.** A stranger's order takes one small row more, and a listing reads those rows.

**Test.** `groups/fifth_call_cannot_be_answered`.
