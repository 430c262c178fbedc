# N1212: a swarm whose members go back to before an accepted loss stops, and the status offers no way out

Status: fixed

**Found by** a tester (a model), who was asked to break the fixes to the core.

**How it showed.** After an accepted loss, three or four members started on backups from before it, and the swarm rebooted. Mail stopped. The status said only that no leader is reporting, and `accept-loss` was refused. With two such members it recovers.

**Cause.** They set their logs aside for the later history, took them back because nobody came to fill them, and set them aside again (by reading). All the while they reported a copy that was being opened.
The directory took that for hope, and never called the shard stranded.

**Tried.** The directory counted no hope from a voter that was catching up, with no leader and no place among its own voters. That changed nothing, since these copies named no last entry, like any log that is still being read.
Giving up on those too could pass over the best log.

**Fix.** A displaced log now stays sealed until the new history is open, and is never taken back.

**Tests.** `members_on_backups_from_before_an_accepted_loss_…`, in the simulator's schedules, and `regressions/operator/backups_from_before_a_loss`.
