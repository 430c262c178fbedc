# A power cut let a replayed onion in

Status: partly fixed

**Known** from the documents' caveats. In the simulator a swarm was down, and a send was called `refused` and cancelled. The middles lost power, and the guard sent its onion again. It was stored.

**Cause.** The replay record was never synced.

**Fix.** An onion that a middle passes on is also in its member's record. One that it refuses is in no other, so that refusal now waits for an fsync of the record, in a job, for up to 50 ms.
No single power cut then lets a guard replay anything, unless that middle's disk is slower, or full.

**Cost.** One fsync before a middle says that a member is down or busy. Onions that get through wait for nothing.

**Tried, and not kept.** Holding every onion for that fsync, which also covers a middle and a member that lose power together. It worked, and took a local `send --wait` from 47 to 49 ms (medians of 60, dev build, a busy machine).
But the changed timing failed three of the simulator's seeded tests, and there was no time to mend their causes. Two of them, on slow proxies and on live mail by satellite, fail on 2 and 4 of 8 other seeds without it.

**Left.** If both lose power within seconds of an onion, its guard can replay it. So can a middle, to a member that has lost power.

**Tests.** `liars::a_replay_stays_refused_after_the_middles_lose_power` in the simulator, which failed without the fix. `open_k38_…` in `swarmpost-onion` is expected to fail.
