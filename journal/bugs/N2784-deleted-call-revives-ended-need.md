# N2784: deleting a finished call revived a withheld call for help

Status: fixed

**Found by** the tester of the fixes to workers' programs (a model), on real processes.

**How it showed.** The worker said "safe" on their phone, and deleted that call on their laptop. The laptop then sent a reinstated caller the call for help that it had withheld.

**Cause.** [N2543](N2543-withheld-call-for-help-outlives-safe.md)'s fix knew that the need had ended only by the deleted answer.

**Fix.** Before that answer goes, it is passed to each call whose need it ended.

**Cost.** That "safe" is withheld too. It is held back during any need that its device has heard of.

[N2940](N2940-need-misses-a-deleted-call.md) has replaced that fix: a deleted call now keeps its bare answer.

**Test.** `regressions/groups/deleted_call_revives_ended_need`.
