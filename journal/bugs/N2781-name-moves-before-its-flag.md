# N2781: a name moved on the list while its flag stayed unraised

Status: fixed

**Found by** the tester of the workers' fixes (a model). [N2661](N2661-check-of-names-shows-the-sender.md)'s fix caused it.

**How it showed.** With one swarm of two down, `sync` exited with 0 and the list had the change. Later 5 of 11 phones wrote to the former owner.

**Cause.** The flag was written beside the list, and given up in silence.

**Fix.** The list is not written until the flags that the write calls for are raised, and `sync` waits for those.

**Cost.** After a name has moved, all of that device's changes to the list wait while the flag's swarm is down or has no room for a record. A list that is lost, or moves after a sign-out, is put back without waiting.

**Test.** `regressions/groups/outage_leaves_name_unflagged`.
