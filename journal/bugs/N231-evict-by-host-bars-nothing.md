# `evict --host` barred no key of a node that joined after the backup

Status: fixed

**Found by** the tester who tried to break the operator's fixes (a model). After a restore and `new-history` it exited 0, and the node's card was admitted again.

**Cause.** The roster had the host back but not the node, so the eviction passed for a repeat. The folder had dropped the only map with the key.

**Fix.** The folder keeps a map while it lists a node that the newer one neither lists nor bars. `evict --host` bars such keys with `Exclude`.

**Cost.** One more map in the folder. A key that only another copy of the folder has seen is known only to that copy.

**Tests.** `evicting_a_host_bars_a_node_that_joined_there_after_the_backup`, in the operator's tests, and `regressions/operator/evict_by_host_bars_nothing`.
