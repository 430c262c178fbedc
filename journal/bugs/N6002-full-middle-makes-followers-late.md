# N6002: behind a full middle, a connected follower's long text took half a minute

Status: fixed

**Found by** the tester of storms (a model), beside [N6001](N6001-full-middles-serve-nobody.md).

**How it showed.** Texts of 6 kB took up to 32 s, and texts of 400 bytes were on time. No swarm was hot.

**Cause.** A middle cannot tell a push from a backlog, and went by the frame's size. A frame of 4 KiB or more joined the end of the crowd's line.

**Fix.** Half of each write goes to the circuit with the least waiting, and the other half to the oldest. A push is first by one rule or by both. The tester's follower then waited 0.2 s at worst.

**Cost.** A stream of small frames no longer passes whole, but one frame in each write.

**Test.** The simulator's `full_links::…` sends a follower 7,000 characters every 2 s throughout the crowd. `aside.rs` has `a_long_push_passes_a_crowd_…`.
