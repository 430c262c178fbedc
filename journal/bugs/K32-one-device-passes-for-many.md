# One device can pass for many workers

Status: partly fixed

**Known** from a trial at 0.1.0 and the documents' caveats. In the member's test model, 20,000 made-up mailboxes keep a new worker's first mail out of a shard while the flood lasts, and each cost about 400 bytes of memory after its mail has expired.
They also make every mailbox's [share of a filling disk](K32-flood-fills-the-disks.md) smaller. A guard's links are now [shared by address](K32-one-address-takes-a-guard.md), and a flood from 50,000 addresses only makes readers take turns.

**Cause.** All workers share one pass, keys cost nothing, and no node may learn who a worker is. A member sees the same from one device with 20,000 keys as from 20,000 new workers, so no rule can serve those and refuse this.
A guard knows the address, but not which sends are to new mailboxes. That takes personal invites or tokens.

**Why a made-up mailbox is kept.** Its maker holds its key, and can read and drop as an owner does, so it cannot be told from that of a worker who is away. That worker is promised a count of what expired, and a cursor that holds for good.
So something must be kept for each. There are two ways round that:

- Forgetting a mailbox whose mail has all expired. That was tried. The memory test passed, and nine others failed: a reader who returned was told that nothing had expired where 304 had, and a sound cursor was called diverged. That trades memory for a wrong answer.
- Keeping idle mailboxes' counters on disk alone. The index is a cache that may be deleted or damaged, and snapshots are made from memory, so this needs a new durable table. The snapshot would still hold about 40 bytes for each. It was not built.

**Fix**, for most of the memory. An empty mailbox is put to rest at the index's next batch (`ledger/table.rs`). It then takes 52 bytes, and 39 in the snapshot, which a member also keeps in memory. Every answer and format is as before.
The sizes are worked out from the types. That makes about 2 MB for a shard at once, 19 MB after a year's flood, and 41 MB after ten.

**Left.** Those 90 bytes, and new workers' first mail. Making new mailboxes 16 times cheaper was tried. It let the newcomer past the test's flood, but only by taking all of that flood, so a longer one would keep them out as before.

**A second reading** (by a model) agrees that something must be kept for good: a returning owner is owed an exact count (W13), and no table of fixed size holds one for every key. That proves nothing of *memory*, and the move to disk is still untried.
It needs more than a table. `Ledger::mailbox` cannot fail today, and a row that cannot be read must never pass for a new mailbox. The replica also holds each snapshot whole in memory.

**Meanwhile** the status [names the nodes](K32-status-healthy-in-a-flood.md), and revoking the pass ends it.

**Tests.** `empty_mailboxes_rest_…` in the ledger. Expected to fail: `floods::open_k32_a_new_worker_gets_mail_…` and `open_k32_a_made_up_mailbox_…` in the member.
