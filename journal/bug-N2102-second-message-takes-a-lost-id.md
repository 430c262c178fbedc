# N2102: second message takes a lost id

Status: open

**Found by** the tester of the record (a model), on real processes of 0.5.0.

**How it showed.** After a loss, another device can save other words under a used `--id`, and the reader sees both. It showed in two runs of two, and not without its trigger.

**Cause,** from reading. The swarm's record of the ID was only in the lost log.

**Not fixed.** Until the first device returns, neither the swarm nor the second device knows of the ID. The reader could hide the second message, but that would lose saved mail.
Refusing every `--id` after a loss would have to last until all of a sender's devices had returned, which may be never.

No rule at the swarm or the second device can do better. Take two runs with the same loss, in only one of which the first device used the ID. Both hold the same bytes in each, and in one the send must be saved.
A reader who had the first message could mark the second. Keeping every ID in a second swarm would put that swarm on each send's path. Neither was tried in code.

**Test.** `open_n2102_…`, which is expected to fail.
