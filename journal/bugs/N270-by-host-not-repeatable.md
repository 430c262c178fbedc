# `evict --host` and `retire --host` were not safe to repeat

Status: fixed

**Found by** the second tester of the operator's tools (a model). The second run exited 2, with "there is no host".

**Cause.** Hosts were looked up among the present nodes.

**Fix.** A host that the roster remembers counts as done. A repeated eviction still waits for every node to have the map, and notes it.

**Test.** `an_eviction_before_the_new_history_forgets_no_revocation_and_no_monitors_key`, in the operator's tests.
