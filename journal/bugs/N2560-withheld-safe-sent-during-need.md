# N2560: a device tells a reinstated caller "safe" while its worker needs help

Status: fixed

**Found by** the tester of the last fixes (a model), on real processes. A laptop withheld a call for help. On their phone, the worker said "safe" and then asked for help again. Only the laptop connected after the reinstatement.

**Cause.** N2543's fix turns a withheld call for help into "safe" when a copy ends the need. Nothing turns it back when a later copy begins one. Before this round's fixes, that board kept the earlier "safe".

**Fix.** That fix is undone.

**Cost.** [N2543](N2543-withheld-call-for-help-outlives-safe.md) is open again.

**Test.** `regressions/groups/withheld_safe_sent_during_need`.
