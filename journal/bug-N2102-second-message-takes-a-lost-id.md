# N2102: second message takes a lost id (open)

**Found by** the tester of the record (a model), on real processes of 0.5.0.

**How it showed.** After a loss, another device can save other words under a used `--id`, and the reader sees both. It showed in two runs of two, and not without its trigger.

**Cause,** from reading. The swarm's record of the ID was only in the lost log.

No fix has been tried, and CI has no test for it yet.
