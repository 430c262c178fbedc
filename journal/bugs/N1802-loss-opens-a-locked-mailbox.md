# After a loss, a signed-out device read and dropped mail while the mirror was paused

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes of 0.5.0.

**How it showed.** In one run, 6 of 8 owners never got two saved texts.

**Cause.** A mailbox with no record opens to the address's key. Only posts and changes waited for the mirrors, and for 10 s at most.

**Fix.** After a loss, every member refuses all but mail for a mailbox that has no group's record, until the log says that the locks are back.
The leader logs that once it has heard its mirrors and [the directory](N1803-only-swarms-loss-undoes-sign-out.md). No time ends the wait.

Waiting for the directory alone was weighed on paper. It lacks locks from before the upgrade until a leader has deposited them, and may itself be on a backup.

**Cost.** While a mirror's swarm or most of the directory is down, a lost shard's mailboxes cannot be read, and its groups cannot put their records back. The refusal `AwaitsLocks` says why, but at first `fetch` printed only "no answer from the swarm". It now gives the cause, and leaders tell the directory, so that the status names the shards.
A shard with an earlier loss waits so once more when the network reaches feature level 5. Below that level the bug remains.
There are two new entries, and version 5 of a snapshot. Mail for a revoked address is stored during the wait.

**Test.** `while_its_mirror_is_out_of_reach_a_lost_mailbox_takes_mail_and_opens_to_nobody`, in the simulator's staff tests.

The tester's script was right in four runs of five after the fix. In the other, at a load average of 79, no thief read anything, but none of the 8 owners had just the expected mail after two fetches of 5 s. That was not traced.
