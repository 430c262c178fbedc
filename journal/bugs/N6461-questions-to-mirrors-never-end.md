# N6461: after a loss, the questions between hundreds of shards kept slow disks full for good

Status: fixed

**Found by** the fixer of the nodes (a model), with the simulator's disk that has a capacity.

**How it showed.** With 200 shards on disks of 30 fsyncs a second, every shard had a leader again after `new-history`. But the queues only grew, every disk was called failing, and no send was saved in 60 s. `accept-loss` ended the same way.

**Cause.** After a loss, each new leader asks 16 other shards which of its records they have, and each answer waits for an entry of its own. An answer that took over 3 s was thrown away, and the question was asked again.

**Fix.** A shard gathers such questions until it has one of the [slots](../decisions/storage/slots.md), and then answers them all with one entry. A question that is repeated keeps its ticket, so a late answer counts.

**Test.** `many_shards::a_new_history_raises_no_false_alarm`. It failed without the fix, even with elections paced.
