# A swarm that woke from a stall said that it had no quorum

Status: fixed

**Found** by a developer (a model) who was tracing one failure of `regressions/review/sync_gives_up_on_busy`. It failed once more in 18 runs without the fix, on a loaded machine: `sync` exited 4, under 5 s after the swarm woke.
That fits this cause, but the nodes' logs were not kept, and a swarm that needs over 5 s to elect a leader would still fail the script. It has had one run with the fix, which passed.
In the simulator all five members were paused and resumed, and a text sent just then was called `refused`, which ends a `sync`.

**Cause.** A member that has stood still has heard nothing from the others, and took that for their absence. After a stall of 10 s, the second in which it [takes no writes](N51-sync-gives-up-on-busy.md) hides this, unless hearing them takes longer. After a shorter stall nothing did.

**Fix.** For 5 s after a stall of a second or more, a member answers a write with `Busy` in place of `NoQuorum`.

**Cost.** If the others really are gone, the refusal comes up to 5 s later.

**Test.** `resuming::a_swarm_that_wakes_from_a_stall_…` in the simulator. Without the fix 2 of its 60 moments were refused, both after a stall of 6 s.
