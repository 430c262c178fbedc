# N3022: "safe" to a new call left an older call for help

Status: fixed

**Found by** a reader of the code, and by the tester of clients (both models). After "safe" to the next call, the first board still said `needs_help`.

**Cause.** "Safe" spread only from a call that had a need itself.

**Fix.** Every "safe" ends each call for help that its device knows of, as the guide says. Other callers get no note or position.

**Cost.** A worker cannot be safe for one caller and in need for another.

**Test.** `groups/safe_leaves_an_older_need`, which was wrong without the fix.
