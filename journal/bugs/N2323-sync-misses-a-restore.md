# N2323: a sync could miss a restore, and send no lost mail again

Status: fixed

**Found by** the simulator's new random runs of losses, in 2 seeds of 40.

**How it showed.** After a restore of every node, a sender with a lost map synced, and its lost mail stayed lost.

**Causes.** Such a device notices the restore only by the epoch on a page of its own mailbox.

1. That epoch is named in the reply's padding. A reply that just fills its frame has none, and an empty mailbox's reply has the same size at every sync.
2. A device that had run since before the restore took the new epoch for one that was about to be published, if its map had the very same version. Its sync ended during that wait.

**Fix.** The device also takes the epoch from the list that comes with the page. It waits only for an epoch that began on its present link.

**Test.** `a_sync_notices_a_restore_however_long_the_shards_list_of_epochs_is` shows the first. The second was seen only in one random run, of an earlier form of that test.
