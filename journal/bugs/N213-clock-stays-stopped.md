# After an outage, a leader's clock could stay stopped

Status: fixed

**Found by** a tester (a model), who was asked to break [the fix for outages](N153-outage-uses-up-retention.md). That fix caused it.

**How it showed.** A swarm regained its quorum while workers were sending. Some shards' mail then never expired.

**Cause.** A leader copies the shard's clock. A send that came in one batch with the deciding vote made that copy before the clock had been started again.

**Fix.** The clock is started wherever the lead is taken up.

**Test.** `mail_expires_under_a_leader_whose_first_send_came_with_its_last_vote`, in the simulator's schedules.
