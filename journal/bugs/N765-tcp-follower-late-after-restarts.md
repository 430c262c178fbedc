# After a spell of restarting guards, a follower on TCP once waited 17 s

Status: fixed

**Found** by a developer (a model), in one of four runs of the story `budget_with_restarting_guards` with the fixes of commit 821f86a, at a load average of 96. In the other three all mail came within 1.9 s.
It is older than [the change for stopping guards](N761-stopping-guards-passed-over.md): in one of three runs at 8b35eef, both writers waited, 16 s on TCP and 19 s on QUIC.

**Cause.** A guard that restarted between its handshake and its welcome was taken to have turned the worker away, and was passed over for 20 s. With two guards, both could be.
A dial that a restart had left hanging also kept the follower from dialling that guard again for 8 s. The first guess, that stopping guards were counted as useless, was wrong, though that count has gone too.

**Fix.** For a follower, a link that ends before its guard's first word has only been cut. A dial that has taken 2 s and four round trips no longer stands in the way of another to the same guard.

**Cost.** A relay that hangs up on every handshake is dialled every 3.9 s.

**Test.** `each_guard_restarts_between_a_handshake_and_its_welcome` in the simulator's `reaching::five_seconds`, by QUIC and TCP. Without the fix it waits 8 to 18 s.
