# N3020: a call for help missed a call that another device had answered

Status: fixed

**Found by** the tester of clients (a model), on real processes. A laptop told the registrar "safe". A phone that knew nothing of that call asked a lead for help. After every sync, the registrar's board said `safe`.

**Cause.** A call for help spread only to the calls that its device knew at that moment.

**Fix.** A device that has read all its copies spreads any standing call for help of the last week to each recent "safe" that did not know of it.

**Cost.** If that "safe" was in truth the later, its board shows a needless call for help until the worker answers again.

**Test.** `groups/need_misses_call_answered_elsewhere`, the tester's script, which was wrong without the fix.
