# N6016: after a power cut, 960 shards on slow disks never elected a leader

Status: fixed

**Found by** the tester of the core (a model), on real processes.

**How it showed.** Five nodes with the default shards, on disks of 100 fsyncs a second, lost power. After 197 s they had won no election in 18,485 campaigns, and the status called all five disks failing.

**Cause.** Every shard campaigned at once, and each vote is an fsync. One round took 9.6 s, and a vote counts for at most 8 s. So each campaign expired in the disk's queue, and its successor filled the queue again. The node's own pulse waited in that queue too.

**Fix.** A candidate that has won its trial takes one of its node's [slots](../decisions/storage/slots.md) before it asks for real votes. Logs are opened eight at a time, and the pulse has a thread of its own. The same network now served its readers after 80 s, of which its fsyncs need 77.

**Cost.** A node with over 32 shards replaces a dead leader in a few rounds, and not in one. A shard that a send waits for goes first.

**Test.** `many_shards::every_shard_elects_a_leader_after_a_power_cut` and `…_if_only_one_disk_is_slow`, on the simulator's new disk with a capacity. Both failed without the fix.
