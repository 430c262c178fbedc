# N6023: `accept-loss` took a time that grew with the square of the shards

Status: partly fixed

**Found by** the tester of storage at real sizes (a model), on real processes.

**How it showed.** With almost no mail, 312 of 960 shards still refused mail after 95 s. With 240 shards it was over in 9 s.

**Cause.** There were four causes. The founder began all its copies at once, and walked them all at every turn. It built its whole report anew for each shard's order. Each shard decoded every shard's epochs at each version of the map. And the shards [kept asking each other](N6461-questions-to-mirrors-never-end.md) for their records.

**Fix.** Copies take [slots](../decisions/storage/slots.md), a batch of orders shares one report, and the map is searched for proofs once. A new history takes all its voters in one step. A log that was set aside is no longer called stranded while a leader is about to refill it.

**What is left.** A debug build on a crowded machine still took about a minute, and no optimised build has been timed. One node founds every shard, and visits each waiting one at every tick. The command still exits 4 if that takes over 20 s.

**Test.** `many_shards::an_accepted_loss_takes_time_in_proportion_to_the_shards`. It counts fsyncs, and not CPU time. With 200 shards it failed before these fixes and passed after them, but took minutes, so it now has 60. `trials/depth/accepted_loss_of_default_shards_takes_minutes` has the real programs.
