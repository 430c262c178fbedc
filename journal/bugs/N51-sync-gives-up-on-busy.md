# `sync` gave up at the first push-back

Status: fixed

**Found by** the reviewing tester (a model), from the story `dead_swarm`. In the second after a swarm resumed, 21 of 27 runs of `sync` exited 3 or 4 at once.

**Cause.** `Busy` was stored as the message's refusal, which settles it.

**Fix.** `Busy` only says when to try again. The message stays queued, and `sync` waits.

**Cost.** Against a swarm that stays busy, `sync` runs to its timeout.

**Test.** `reaching::resuming::push_back_is_no_verdict` in the simulator.
