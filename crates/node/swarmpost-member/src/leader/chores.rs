//! The entries that a leader writes unasked: rules, stamps, expiries and lapses. A shard that holds nothing writes none.

use swarmpost_wire::mail::Refusal;

use super::{Desk, records::LEASE_STEP};
use crate::command::Command;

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
        let now = self.time();
        let plan = self.network.roster.shards.get(self.shard.0 as usize);
        let has_newcomer = std::mem::take(&mut self.leader.owes_time)
            || plan.is_some_and(|plan| plan.target.iter().any(|member| !plan.holders.contains(member)));
        if calendar.wants_stamp(&rules, now)
            || (has_newcomer && calendar.is_stale(now))
            || (self.ledger.reserved() > 0 && now - calendar.time() >= LEASE_STEP)
        {
            self.propose(&Command::Stamp { through: self.ledger.applied(), at: now })?;
        }
        self.end_leases()?;
        let claimed = self.leader.draft.claimed_parts().map(|(_, parts)| parts.first_index).min();
        let through = calendar.expirable(&rules, now, self.ledger.expired(), claimed);
        if through == self.ledger.expired() {
            return Ok(Chores::Done);
        }
        self.propose(&Command::Expire(through))?;
        Ok(Chores::Unfinished)
    }
}
