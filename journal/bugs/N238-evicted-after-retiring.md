# The eviction of a retired node was not repeated after a restore

Status: fixed

**Found by** the tester who tried to break the operator's fixes (a model). `evict` exited 0, yet after a restore and `new-history` the node held every shard again.

**Cause.** The roster has no key for a number that has left, so the map went on showing the key as retired. A restore undoes a retirement.

**Fix.** The folder notes each evicted number and host in `evicted`. `new-history` evicts a restored node that is named there, if a kept map shows its key as retired.

**Cost.** A new file to back up. Bare names brought N352.

**Tests.** `a_new_history_repeats_the_eviction_of_a_node_that_had_retired`, in the operator's tests, and `regressions/operator/evicted_after_retiring_returns`.
