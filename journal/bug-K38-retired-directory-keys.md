# Retired directory keys can deceive a worker who missed the hand-over

Status: open

**Known** from the documents' caveats. In the map's tests, two of three retired keys sign a map. A worker who has seen the hand-over refuses it, and one who was away takes it.
The thief must also be that worker's guard, or answer at the invite's name.

**Cause.** The worker has nothing newer to check by.

**Why no fix is possible at the worker.** It holds the same keys, and is shown the same bytes, as if there had been no hand-over and those keys had honestly signed that map. Keys that expire would need its clock, which is never consulted,
and would shut out a worker who has been away for long. A version [sealed by a member](bug-K38-withheld-maps.md) does not help, since the false map names the members.

**Considered.** A directory node could erase its key when it retires. That was not built. It misses every backup, and every node that was lost or evicted, and a node can be told that it has retired by one other node's unsigned word.
The operator's guide has the keys erased by hand.

**Test**, expected to fail: `open_k38_retired_directory_keys_…` in `swarmpost-map`.
