# A returning member handed over mail that had expired

Status: partly fixed

**Found by** the tester of the nodes' core (a model), on real processes of 0.5.0.

**How it showed.** A reader got a text five retentions after it was saved.

**Cause.** A log did not say when its mail was saved by the directory's clock, so a hand-over took all of it for new.

**Fix.** The leader logs that time before mail, whenever it has moved. The rule for stubs then applies.
The date in a head's tag was rejected on paper: wall time runs through an outage, so waiting mail would be passed over.

**Cost.** One small entry an hour in a shard that gets mail, and one for each new leader.

**What is left.** Mail with no such entry before it is still handed over at any age: that from before the upgrade, and up to an hour's at the start of a compacted log.

**Test.** `a_member_that_was_long_away_hands_over_only_what_had_not_expired_by_the_loss`.
