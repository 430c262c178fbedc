# N657: after nine replacements of the operator's key, `new-history` did not bring workers over

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** The command exited 0 and the status was Healthy, but a worker who knew the present key never took the new map.

**Cause.** Eight keys sign a history. The list was rotated to begin with the one that the restored network answered, which put the present one last.

**Fix.** The answered key is moved to the front, and the newest follow it. A worker whose key is over seven replacements old needs a new invite, as each replacement asks.

**Tests.** `a_new_history_is_signed_by_the_present_key_however_many_came_before`, and `regressions/operator/ninth_key_loses_workers`.
