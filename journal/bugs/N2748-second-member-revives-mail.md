# N2748: a second returning member revives mail that was handed over and has expired

Status: fixed

**Ended in 0.7.0** by [one date](../decisions/storage/one-date.md). A hand-over stops once mail that came back has expired. The rest of this entry is from before that.

**Found by** the tester of the operator's tools (a model), on real processes.

**How it shows.** One member returns and hands mail over, which expires. A second returns later, and stores it again. Only a device that never had it shows it.

**Cause.** Nothing records which stretch of the old log has been handed over.

**Not fixed.** The shard would have to log that, in new versions of its entries, snapshot and index. That was not tried, for lack of time.
Offering nothing a retention after the loss was rejected on paper, since the first member to return may be that late.

**Test.** `known/second_returning_member_revives_expired_mail` is expected to fail.
