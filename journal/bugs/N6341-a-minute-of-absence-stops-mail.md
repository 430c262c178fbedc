# N6341: a minute after one member of six went off, all mail stopped

Status: fixed

**Found by** the tester of growth (a model), on real processes.

**How it showed.** With 960 shards on disks of 100 fsyncs a second, sends waited up to 46 s, long after the failover was over.

**Cause.** Every shard made the absent voter a learner in the same tick, by a joint change. That is about 4,000 fsyncs on each disk.

**Fix.** A change of members takes one of the [slots](../decisions/storage/slots.md), and so do the handovers when the member stops and returns.

**Test.** `many_shards::mail_goes_on_while_a_sixth_member_stops_loses_its_votes_and_returns`, which was never run to its end without the fix. `stamps_do_not_pile_up_at_the_one_slow_disk_…` covers the wait for the slowest member.
