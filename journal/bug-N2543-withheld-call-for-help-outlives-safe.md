# N2543: a withheld call for help outlived "safe" on another device

Status: open

**Found by** the tester of the fixes to boards (a model), on real processes.

**How it showed.** A laptop withheld a call for help from a revoked caller. The worker said "safe" on their phone. After the reinstatement, the laptop sent the call for help.

**Cause.** N2425's fix. Other devices hear of an answer only once it is saved, so the phone had nothing to end.

**Tried.** When a copy ended the last call for help that had left, the device ended those that it withheld. That could send "safe" during a later need, which is [N2560](bug-N2560-withheld-safe-sent-during-need.md). A needless search is the lesser harm, so it was undone. Next to try: decide what to send at the reinstatement, from all that the worker has said.

**Test.** `groups/withheld_need_outlives_safe`, expected to fail.
