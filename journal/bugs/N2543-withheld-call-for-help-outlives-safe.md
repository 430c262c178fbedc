# N2543: a withheld call for help outlived "safe" on another device

Status: fixed

**Found by** the tester of the fixes to boards (a model), on real processes.

**How it showed.** A laptop withheld a call for help from a revoked caller. The worker said "safe" on their phone. After the reinstatement, the laptop sent the call for help.

**Cause.** N2425's fix. Other devices hear of an answer only once it is saved, so the phone had nothing to end.

**Tried.** When a copy ended the last call for help that had left, the device ended those that it withheld. That could send "safe" during a later need, which is [N2560](N2560-withheld-safe-sent-during-need.md). A needless search is the lesser harm, so it was undone.

**Fix.** An answer now has one random name in every call that it goes to. A "safe" lists the names that it replaces, so any device can tell, with no clock, that a need has ended. A withheld answer leaves only while it agrees with that. No "safe" waits in its place, so N2560 cannot return.

The book can come before the copies, and the old call for help then leaves. Holding it until the copies are read was rejected, since a swarm that is down would then hold a true one. Instead, a device that has read all the copies says "safe" wherever an ended need still stands. That also covers an answer which was only slow to be saved.

**Cost.** Such a board can show the old call for help for up to ten minutes. Each read of the copies ends with a pass over the worker's calls.

**Tests.** `groups/withheld_need_outlives_safe` and `groups/ended_need_leaves_late`.
