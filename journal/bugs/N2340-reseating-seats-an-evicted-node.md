# N2340: `accept-loss directory` gives a seat to an evicted node

Status: fixed

**Found by** a reader of the fix of N1874 (a model). It was shown in a unit test only.

**Cause.** The command seated every directory node that answered. With no leader it cannot merge the folder's facts, so after a restore the roster may list a node that has been evicted.

**Fix.** It passes over the nodes that the folder's facts evict.

**Cost.** Three others must be running.

**Test.** `reseating::tests` in `swarmpost`.
