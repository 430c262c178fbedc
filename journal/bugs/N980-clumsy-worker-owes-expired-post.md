# N980: the clumsy worker demanded a post that had expired

Status: fixed

**Found by** the clumsy worker's seed 1029.

**Cause.** It is a fault of the test. A queued post was saved by a later command, everything then expired, and only afterwards did the test look at its sender and take it for newly saved. A reader had seen it before the expiry.

**Fix.** Every device is looked at before everything expires, as before a swarm is lost.

**Test.** That seed.
