//! The entries that a leader writes unasked: rules, stamps and expiries. A shard without mail writes none.

use swarmpost_wire::mail::Refusal;

use super::Desk;
use crate::clocks::SwarmTime;
use crate::record::Record;

#[derive(PartialEq, Eq)]
pub enum Chores {
    /// Nothing more is due.
    Done,
    /// Something may still be, or it was too early to tell.
    Unfinished,
}

impl Desk<'_> {
    /// Proposes what is due.
    pub fn do_chores(&mut self) -> Result<Chores, Refusal> {
        let calendar = self.ledger.calendar();
        if self.leader.draft.last_chore > self.ledger.applied() {
            return Ok(Chores::Unfinished);
        }
        self.adopt_rules()?;
        let rules = self.rules();
        let Some(time) = SwarmTime::of(self.replicas, self.now, self.shard) else {
            return Ok(Chores::Unfinished);
        };
        if let Some(at) = time.at_most
            && calendar.wants_stamp(&rules, at)
        {
            self.propose(&Record::Stamp { through: self.ledger.applied(), at })?;
        }
        let claimed = self.leader.draft.claimed_parts().map(|(_, parts)| parts.first_index).min();
        let through = calendar.expirable(&rules, time.at_least, self.ledger.expired(), claimed);
        if through == self.ledger.expired() {
            return Ok(Chores::Done);
        }
        self.propose(&Record::Expire(through))?;
        Ok(Chores::Unfinished)
    }
}
