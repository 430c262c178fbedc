# N352: `new-history` evicted a node that had only inherited an evicted one's number

Status: fixed

**Found by** the tester who tried to break the second set of fixes (a model). The fix for N238 brought it.

**How it shows.** A node that joined after a backup is evicted as `n15`. After a restore the next newcomer is `n15` too. It is backed up, and later
retires. After a restore to that second backup, `new-history` says "Evicting n15 again", and its key and copies are gone for good. It takes two restores.

**Cause.** The folder's `evicted` file holds bare numbers for ever, and a restore gives numbers out again.

**Fix.** The file matters only for a node that had retired before it was evicted, and the roster no longer says which key such a number had. It does list
every key that has retired. So each line now names those keys too, and `new-history` evicts a restored node only if both its name and its key are there.
That also ends the same mistake for a host whose name is used again. A ledger of every number's key would be exact, but misses nodes that another folder admitted.

**Cost.** 17 bytes a line for each retired node. If one number was given to two nodes that both retired before its eviction, both count as evicted.

**Tests.** `a_new_history_spares_a_node_that_only_inherited_an_evicted_ones_number`, in the operator's tests, and `regressions/operator/evicted_number_hits_another_node`.
