# A power cut let a replayed onion in

Status: partly fixed

**Known** from the documents' caveats. In the simulator a send was called `refused` and cancelled. The nodes lost power, a relay sent its onion again, and it was stored.

**Cause.** The replay record was never synced.

**Fix.** [Only a member's refusal counts](N540-lying-middle-delivers-refused.md), and the member now fsyncs its record before it gives one (`refusals.rs`). So no number of power cuts lets a relay deliver a refused send.
This replaces a first fix, in which a middle synced before its own refusals. That covered only one power cut, and no lying middle.

**Cost.** One fsync before a write is refused. If that takes 2 s, the send is `unknown`. Onions that get through wait for nothing.

**Tried, and not kept.** Holding every onion for an fsync. It worked, and took a local `send --wait` from 47 to 49 ms, but the changed timing failed three of the simulator's seeded tests.

**Left.** A read, or a write that was not refused, can be opened a second time after a power cut. It does what the worker's own retry would, and the relay cannot open the answer.

**Why that is left.** A second look, on paper. Suppose that a node answers an onion before any write of its has reached the disk. After a power cut, its disk is that of a node which never saw the onion.
It must then open that onion again, or reject every onion that is sealed to its key. So there are three ways:

| Way | What it breaks |
|---|---|
| An fsync before every answer | Reads would stop at a node whose disk is full or hung. A swarm's disks fill together, and reading and dropping is what frees them. With a way round for that case, the gap is back |
| A new onion key after each unclean stop, with the old one erased | After a power cut no mail would flow until the directory had published it, and no worker's stored map would work |
| A challenge, which the worker answers with a fresh onion | Every worker of 0.5.0 or earlier. It fits only a new version of the onion format |

**Tried again, and not kept.** The first way was built into the agent: every circuit's frame waited, in order, for an fsync of the tags before it.

| Variant | Result in the simulator |
|---|---|
| No limit on the wait | A middle whose disk hung answered nothing, so `a_middle_whose_disk_hangs_…` failed |
| At most 250 ms | That test passed. But a slower fsync lets the replay in again, and every request waits for two more |

Both also failed 5 of the 119 schedules, which all pass without them. In four, the checker could not trace a reply that had been held. In `mail_of_the_last_second_…` the shard was stranded, and the cause was not traced.
So closing the gap costs service on a hung disk, which is promised, to prevent a repeat that does what a retry would.

**Second fix.** A full or failing disk dropped the onion's tag, and the member refused all the same. After one failed fsync, the next refusal also took the record for synced.
A refusal now writes its own onion's tag again, and is given only if that write and its fsync succeed. So that a full disk can still say so, 128 KiB are kept in reserve and spent a page at a time.
The test is `a_replay_is_rejected_after_a_power_cut_once_…`, in `swarmpost-onion`.

**Tests.** `liars::a_replay_of_a_refused_send_…` in the simulator, which failed without the fix. `open_k38_…` in `swarmpost-onion` is expected to fail.
