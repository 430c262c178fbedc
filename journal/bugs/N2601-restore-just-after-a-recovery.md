# N2601: a restore was told in only one shard if its backup had followed a recovery

Status: fixed

**Found by** a reader of the code (a model), and shown in a unit test.

**How it showed.** A sender proved a restore to one shard, and the others did not follow, so their groups did not wait for their admins.

**Cause.** A shard took any loss within an hour of the proven one for the same loss. A restore takes the time back to its backup, which is often made just after `new-history` or `accept-loss`.

**Fix.** A shard follows if it has begun an epoch since its declared loss. After a proof of its own within that hour it still does not, or each reboot would warn again.

**Cost.** A proof, an accepted loss and a reboot within one hour give one needless warning.

**Test.** `a_restore_that_another_shard_proves_…`, in `swarmpost-map`.
