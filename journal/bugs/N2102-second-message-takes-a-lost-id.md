# N2102: second message takes a lost id

Status: a limit, which the [promises](../../docs/promises.md) state

**Found by** the tester of the record (a model), on real processes of 0.5.0.

**How it showed.** After a loss, another device can save other words under a used `--id`, and the reader sees both. It showed in two runs of two, and not without its trigger.

**Cause,** from reading. The swarm's record of the ID was only in the lost log.

**Not fixed.** Until the first device returns, neither the swarm nor the second device knows of the ID. The reader could hide the second message, but that would lose saved mail.
Refusing every `--id` after a loss would have to last until all of a sender's devices had returned, which may be never.

No rule at the swarm or the second device can do better. Take two runs with the same loss, in only one of which the first device used the ID. Both hold the same bytes in each, and in one the send must be saved.

**Tried: the reader hides it.** Six lines in `is_repeat` passed over a message whose label an earlier one from its sender has. That bug's test then passed, and three others of the 179 that were run failed. In each, a message that its sender had been told was saved never reached its reader, or did not in its turn.
That trades a reader who sees both messages for one who may obey "go" and never see "stay". It also does nothing for a reader who had not fetched the first before the loss. It was not kept.

**Not tried.** A reader could mark the second, which is only a warning. Keeping every ID in a second swarm would put that swarm on each send's path, and both can be lost.

**Test.** `open_n2102_…`, which is expected to fail.
