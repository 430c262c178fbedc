# `new-history` brought back a monitor's key that had been replaced

Status: fixed

**Found by** the second tester of the operator's tools (a model).

**Cause.** `monitor-key` did not note the map, and `new-history` did not repeat the change.

**Fix.** The folder lists the public keys that it has known in `monitor-keys`, and `new-history` puts the last back if the network has an earlier one. Going by the maps' versions was tried first, and failed when the restored directory had skipped some.

**Test.** `an_eviction_before_the_new_history_forgets_no_revocation_and_no_monitors_key`, in the operator's tests.
