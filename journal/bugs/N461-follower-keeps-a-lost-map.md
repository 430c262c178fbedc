# A follower kept a lost future's map for as long as its link lasted

Status: fixed

**Found by** the simulator, once its restores gave up futures in which onion keys had changed.

**How it showed.** A worker called its guard between a restore of everything and `new-history`. Its mail was still unsent two minutes after that, sealed to keys that no node had.

**Cause.** The guard took the worker to hold the restored version, and sent a patch on that, which did not fit. The worker resolved to ask for the whole map at its next dial, and had no reason to dial.

**Fix.** It closes that link and dials again. It goes on wanting the whole map until an update fits: before, the next patch that failed in another way made it forget. So a guard that lies costs one dial.

**Test.** `a_follower_who_calls_before_the_new_history_with_a_lost_map_…`, in the simulator's schedules, which failed before.
