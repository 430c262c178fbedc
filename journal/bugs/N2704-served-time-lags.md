# N2704: a loss revives mail that expired during an outage, or that was repeated

Status: fixed

**Ended in 0.7.0** by [one date](../decisions/storage/one-date.md). Each shard reports its own expiry. The rest of this entry is from before that.

**Found by** the tester of the nodes' core (a model), on real processes.

**How it showed.** A loss brought back 8 of 8 texts that had expired while the directory was down. So it did if they had been repeated under their `--id` just before they expired.

**Cause.** The time in stubs stands while the directory is down or any shard is out, though sound shards' mail ages. A repeat's stub had today's time.

**Fix.** A repeat's stub is dated back by its mail's age, though not past the start of the epoch or of the retention.

**What is left.** The outage. It needs a clock for each shard in stubs, epochs and the map. That was not tried, for lack of time.

**Tests.** `a_repeat_gets_a_stub_as_old_as_its_mail`. `known/outage_revives_expired_mail` is expected to fail.
