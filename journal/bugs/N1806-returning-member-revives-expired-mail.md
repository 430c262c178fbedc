# A returning member handed over mail that had expired

Status: fixed

**Ended in 0.7.0** by [one date](../decisions/storage/one-date.md). An old log has its indexes, and the directory now knows through which the shard had expired. The rest of this entry is from before that.

**Found by** the tester of the nodes' core (a model), on real processes of 0.5.0.

**How it showed.** A reader got a text five retentions after it was saved.

**Cause.** A log did not say when its mail was saved by the directory's clock, so a hand-over took all of it for new.

**Fix.** The leader logs that time before mail, whenever it has moved. The rule for stubs then applies.
The date in a head's tag was rejected on paper: wall time runs through an outage, so waiting mail would be passed over.

A compaction can take that entry and leave its mail. So the leader also logs the time while mail only waits, and mail with no time before it counts as saved at the next one.

**Cost.** One small entry an hour in a shard that holds mail, and one for each new leader.

**What is left.** Mail from before the upgrade counts as saved at the upgrade, or has no time if its member left before that. Such a log holds nothing that relates its clock to the directory's. Take two runs in which that member is off for 100 days. In one the network serves throughout, and in the other it is down, so the mail is still owed. The log is the same in both, and no node has kept the time at which it ended.

**Tests.** `a_member_that_was_long_away_hands_over_…` and `a_member_hands_over_no_expired_mail_…`. `open_n1806_…`, in `swarmpost-member`, is expected to fail.
