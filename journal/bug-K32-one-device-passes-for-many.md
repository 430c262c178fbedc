# One device can pass for many workers

Status: open

**Known** from a trial at 0.1.0 and the documents' caveats. In the test models, 20,000 made-up mailboxes keep a new worker's first mail out of a shard while the flood lasts, and 50,000 idle links keep a newcomer off a read guard.

**Cause.** All workers share one pass, links and keys cost nothing, and no node may learn who a worker is. A node sees the same from one device with 20,000 keys as from 20,000 new workers, so no rule can serve those and refuse this.
That takes personal invites or tokens.

**Considered.**

- Forgetting a mailbox once all its mail has expired, so that a made-up one costs no memory for good. Its numbers would start again, and an honest reader who returns would be told of a loss and not of what expired.
  It also changes the index's keys and the snapshot. Not built. A year's flood leaves about 46 MB for each shard.
- Closing a full read guard's oldest link, as a send guard does. A flooder who keeps dialling would then cut every honest follower's link in turn, and each new handshake costs them data.

**Meanwhile** the status [names the nodes](bug-K32-status-healthy-in-a-flood.md), and revoking the pass ends it.

**Tests**, expected to fail: `floods::open_k32_a_new_worker_gets_mail_…` in the member, and `open_k32_a_read_guard_…` in the relay.
