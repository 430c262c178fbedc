# Retired directory keys can deceive a worker who missed the hand-over

Status: open

**Known** from the documents' caveats. In the map's tests, two of three retired keys sign a map. A worker who has seen the hand-over refuses it, and one who was away takes it.
The thief must also be that worker's guard, or answer at the invite's name.

**Cause.** The worker has nothing newer to check by.

**Why no fix is possible at the worker.** It holds the same keys, and is shown the same bytes, as if there had been no hand-over and those keys had honestly signed that map. Keys that expire would need its clock, which is never consulted,
and would shut out a worker who has been away for long. A version [sealed by a member](K38-withheld-maps.md) does not help, since the false map names the members.

Asking other guards does not close it either: the thief may hold the only one that answers, and an honest network must serve a worker whose others are gone.
That leaves two ways to make the two cases differ. Every map could need a key that the thief lacks, which is the operator's, and then no lost node is replaced while the operator is away. Or the retired keys could cease to exist.

**Tried, and not kept.** A retiring directory node erased its key, once a signed map showed that it signs no longer. That worked on real processes. But it misses every backup of the key, which the guide asks for, and every node that was lost or evicted.
And a network that goes back to before the hand-over needs those very keys: with backups of `data` alone it could never sign again. The test of such a restore stopped at the missing key.
So the operator's guide still has the keys erased by hand.

**Test**, expected to fail: `open_k38_retired_directory_keys_…` in `swarmpost-map`.
