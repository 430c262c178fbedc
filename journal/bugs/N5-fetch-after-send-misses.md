# A fetch that followed a send missed it

Status: fixed

**Found by** the testers of the core and of the record (models).

**How it showed.** With one slow disk, or two members just cut off, up to a third of the fetches begun after `send --wait` exited 0 without the message.

**Cause.** A member said "that is the end" on a proof that could be two seconds old.

**Fix.** A fetch's first page waits for a proof that was asked for after its onion came. Subscriptions still live on the older proofs.

It costs every fetch a round trip to the leader and one from there to a majority: 12 frames with six members, where steady polls cost none. Readers who
come while one is on its way share the next, and those who have queued need none, so a hot group costs at most one for each turn. The time was not measured on real links.

Two things went wrong first. Waiting before the disk was read cost a starved member a whole turn, so now they overlap. And the timer that
calls a member unavailable was reset only by a proof that was good enough, which locked a member out for good under steady polls (simulator seed 68).

**Test.** `a_fetch_that_follows_a_send_never_ends_without_it`, in the simulator's schedules.
