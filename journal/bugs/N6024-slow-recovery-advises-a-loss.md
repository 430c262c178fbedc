# N6024: during a slow `new-history`, the status advised accepting a loss

Status: partly fixed

**Found by** the tester of storage at real sizes (a model), on real processes.

**How it showed.** With 960 shards at 300 fsyncs a second, `new-history` was not over after 130 s, and the status twice said that too many disks were lost. The same entry had two other leads.

**Cause.** A copy called itself stranded if it had had no leader for 5 s, and no votes were being written just then.

**Fix.** The elections now take [slots](../decisions/storage/slots.md). A copy that has won its trial says that a leader is coming, and none calls itself stranded while any voter has logs waiting to be opened or to campaign. A write that waits in a long queue is no longer taken for one that hangs, while that queue moves.

**What is left.** The other two leads were not tried. A survivor's own hand-over can fill a disk that has no room for a second copy. And each power cut adds an epoch for every shard to each worker's map, about 27 kB with 960 shards.

**Test.** `many_shards::a_new_history_raises_no_false_alarm`, and the same check in the tests of power cuts beside it.
