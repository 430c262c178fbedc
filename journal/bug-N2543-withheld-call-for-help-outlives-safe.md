# N2543: a withheld call for help outlived "safe" on another device

Status: partly fixed

**Found by** the tester of the fixes to boards (a model), on real processes.

**How it showed.** A laptop withheld a call for help from a revoked caller. The worker said "safe" on their phone. After the reinstatement, the laptop sent the call for help.

**Cause.** N2425's fix. Other devices hear of an answer only once it is saved, so the phone had nothing to end.

**Fix.** When a copy ends the last call for help that has left, the device ends those that it withholds.

**Cost.** A device that hears of the reinstatement before the copy still sends the call for help. Both devices then show it, and "safe" ends it.

**Test.** `groups/withheld_need_outlives_safe`.
