# A power cut lets a replay in, a guard can withhold maps, and replaced keys can still deceive

Status: open

**Known** from the documents' caveats. Only the first has been shown, on a disk in memory. No fix was built for any.

| What | Cause | A fix would need |
|---|---|---|
| After a power cut, a node opens an onion from its last seconds again | The replay record is not synced | An fsync before each batch of onions is acted on, at middles too. A new key after each power cut would instead shut out every worker with an older map |
| A guard can withhold maps | A worker learns the map's version from its guard alone | The version in members' sealed replies |
| A wholly restored network answers a replaced operator's key | Nothing that was restored knows of the replacement | A record of it outside the backups |
| A seized directory leader can refuse its eviction, and retired directory keys deceive a worker who missed the hand-over | The leader drafts every change, and the worker has nothing newer to check by | |

**Test**, expected to fail: `open_k38_…` in `swarmpost-onion`, for the first. The others have none.
