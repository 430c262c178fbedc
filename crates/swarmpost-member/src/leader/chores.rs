//! The entries that a leader writes unasked: rules, stamps and expiries. A shard without mail writes none.

use swarmpost_wire::mail::Refusal;

use super::Desk;
use crate::clocks::SwarmTime;
use crate::record::Record;

impl Desk<'_> {
    /// Proposes what is due. Returns whether mail began to expire, in which case more may be due at once.
    pub fn do_chores(&mut self) -> Result<bool, Refusal> {
        let calendar = self.ledger.calendar();
        if calendar.is_empty() || self.leader.draft.last_chore > self.ledger.applied() {
            return Ok(false);
        }
        self.adopt_rules()?;
        let rules = self.rules();
        let Some(time) = SwarmTime::of(self.replicas, self.now, self.shard) else { return Ok(false) };
        if let Some(at) = time.at_most
            && calendar.wants_stamp(&rules, at)
        {
            self.propose(&Record::Stamp { through: self.ledger.applied(), at })?;
        }
        let claimed = self.leader.draft.claimed_parts().map(|(_, parts)| parts.first_index).min();
        let through = calendar.expirable(&rules, time.at_least, self.ledger.expired(), claimed);
        if through == self.ledger.expired() {
            return Ok(false);
        }
        self.propose(&Record::Expire(through))?;
        Ok(true)
    }
}
