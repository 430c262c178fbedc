# N2401: mail that a stalled swarm had kept was taken for expired after a loss

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes. The fix of [N2104](N2104-full-disks-age-unreadable-mail.md) caused it.

**How it showed.** Full disks stalled a swarm for longer than a retention, and it was then lost. Senders called 40 of 40 texts saved, and never sent them again.

**Cause.** Senders judge by the directory's time, which must never run faster than a shard's clock. That fix stopped the clock in more cases, and the directory still counted whenever each shard had a leader.

**Fix.** A leader tells the directory when the clock of any of its shards stands still. It reads the clock itself, so the two rules cannot part again.

**Cost.** One stalled shard stops the directory's time, so a later loss anywhere may revive mail that had expired meanwhile. A leaderless shard already did that.

**Tests.** One more assertion in `time_for_which_full_disks_…`. The tester's script now delivers 40 of 40, and at three minutes is left out of CI.
