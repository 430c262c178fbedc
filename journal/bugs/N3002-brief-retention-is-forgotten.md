# N3002: a loss brings back mail that a briefly shorter retention deleted

Status: fixed

**Ended in 0.7.0** by [one date](../decisions/storage/one-date.md). Each shard reports its own expiry. The rest of this entry is from before that.

**Found by** the tester of the core (a model), on real processes.

**How it showed.** The operator shortened the retention, and set it back within one step of the directory's time. After a loss, senders stored the deleted mail again.

**Cause.** `note_retention` lists only a life under which the time advanced, but shards apply the short one at once. N1807's fix missed this.

**Not fixed.** No fix was built. Listing every retention at once was rejected on paper: the directory does not know that each shard has applied the short one.
A shard that was down or cut off meanwhile keeps its mail, and after a loss its senders would take that waiting mail for expired. A safe fix needs a clock for each shard, as N2704 does.

**Test.** `regressions/known/brief_retention_is_forgotten`, which is expected to fail.
