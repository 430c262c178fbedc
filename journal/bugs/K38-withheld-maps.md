# A guard could withhold maps for good

Status: fixed

**Known** from the documents' caveats. In the simulator a follower's guard passed no maps on. Once its swarm's members had all been replaced, the follower got no mail, and stayed with that guard.

**Cause.** A worker learned the map's version from its guard alone.

**Fix.** Members put their map's version into the padding of their replies, and middles into their reports of failure. A worker that finds the same version wanting three times leaves the guard that should have brought it.
The three are on different links, or two minutes apart on one, so that a whole map has time to cross a slow link. The count is stored, since most commands last a second.

**Cost.** No bytes, and no new format: 0.3.0 ignores the padding, and its nodes' zeros say nothing. A worker whose commands keep ending before an honest guard's map has come also moves on, among its three guards.
A middle or member that names a false version can do the same to it, at most every four minutes on a lasting link. An idle follower notices nothing until it is sent something or asks again.

**Tests.** Three in the simulator's `workers/liars.rs`, which failed without the fix, and one that an honest guard is kept.
