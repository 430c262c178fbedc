# A new worker whose first dial is cut waits over five seconds

Status: fixed

**Found** by the simulator, in seed 73209 at commit 821f86a. A follower that had never had a link, and so had no map, made one dial, and a link was cut just then. It knocked for 7 s and dialled nobody else.

**Cause.** A worker counted as a follower only once a subscription had been answered, so a new one got none of a follower's short waits. A link that came up and died before its welcome held other dials back for 8 s.
So did a handshake that was answered and never finished, since it was allowed 16 round trips, and a new device guesses those at 375 ms.

**Fix.** Whoever is online with push is a follower from the start. Both waits are 2 s and four round trips.

**Cost.** On a very slow link a follower may start a second handshake beside one that would have finished.

**Tests.** `a_new_followers_first_relay_falls_silent_…` in the simulator's `reaching::five_seconds` waits 8.8 s without the fix. `the_seeds_that_once_…` beside it runs seeds 73209 and 62176, of which only the first failed at f7eec8b.
