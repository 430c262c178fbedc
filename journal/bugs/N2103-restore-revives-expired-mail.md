# N2103: restore revives expired mail

Status: fixed

**Ended in 0.7.0** by [one date](../decisions/storage/one-date.md). Mail that is too old to be certainly waiting is left to its sender. The rest of this entry is from before that.

**Found by** the tester of the record (a model), on real processes of 0.5.0.

**How it showed.** A restore of every node makes senders store mail again that had long expired. It showed in two runs of two, and not without its trigger.

**Cause,** from reading. The restore takes the served time back, so every later stub counts as unexpired.

**Fix.** With each stub, a shard says how far its mail has expired, and the device forgets the stubs up to there. That costs about 6 bytes in an acknowledgment.
Judging by the time in the device's latest stub was rejected on paper: the lost future may have had a longer retention, so waiting mail would stay lost.

**What is left.** Mail that expired after its sender last wrote to that shard still comes back. No restored node knows how long the lost future was served. Wall clocks cannot tell that from an outage, in which mail must not age, so using them would lose waiting mail. The operator's folder has a lower bound, which was not tried.

**Tests.** `a_restore_revives_no_mail_that_had_expired_when_…`, and `open_n2103_…`, which is expected to fail.
