//! The entries that a leader writes unasked: rules, stamps, expiries and lapses. A shard that holds nothing writes none.

use swarmpost_wire::mail::Refusal;

use super::{Desk, records::LEASE_STEP};
use crate::command::Command;

/// While a full disk's reserve is low, a shard tells the time only so often in a retention. With a majority full, it expires mail no
/// oftener. That ends with the mail, since no more is stored.
const CHORES_ON_A_LOW_RESERVE: u32 = 8;

#[derive(PartialEq, Eq)]
pub enum Chores {
    /// Nothing more is due.
    Done,
    /// Something may still be, or it was too early to tell.
    Unfinished,
    /// Something is due, and other shards' chores come first. The shard counts as changed when its turn has come.
    Waiting,
}

impl Desk<'_> {
    /// Proposes what is due.
    pub fn do_chores(&mut self) -> Result<Chores, Refusal> {
        let calendar = self.ledger.calendar();
        if self.leader.draft.last_chore > self.ledger.applied() {
            return Ok(Chores::Unfinished);
        }
        if self.has_new_rules() && !self.may_do_chores() {
            return Ok(Chores::Waiting);
        }
        self.adopt_rules()?;
        let rules = self.rules();
        let now = self.time();
        let plan = self.network.roster.shards.get(self.shard.0 as usize);
        let has_newcomer = self.leader.owes_time
            || plan.is_some_and(|plan| plan.target.iter().any(|member| !plan.holders.contains(member)));
        let is_reserve_low = self.replicas.is_reserve_low(self.shard);
        let is_too_soon = is_reserve_low && now - calendar.time() < rules.retention / CHORES_ON_A_LOW_RESERVE;
        if (calendar.wants_stamp(&rules, now) && (!is_too_soon || calendar.has_unstamped()))
            || (has_newcomer && calendar.is_stale(now))
            || (self.ledger.reserved() > 0 && now - calendar.time() >= LEASE_STEP && !is_reserve_low)
        {
            if !self.may_do_chores() {
                return Ok(Chores::Waiting);
            }
            self.propose(&Command::Stamp { through: self.ledger.applied(), at: now })?;
        }
        self.leader.owes_time = false;
        self.end_leases()?;
        let claimed = self.leader.draft.claimed_parts().map(|(_, parts)| parts.first_index).min();
        let through = calendar.expirable(&rules, now, self.ledger.expired(), claimed);
        let is_last = through.main >= self.ledger.last_mail();
        if through == self.ledger.expired() || (is_too_soon && !is_last && self.must_spare_reserve()) {
            return Ok(Chores::Done);
        }
        if !self.may_do_chores() {
            return Ok(Chores::Waiting);
        }
        self.propose(&Command::Expire(through))?;
        Ok(Chores::Unfinished)
    }

    /// Whether this shard's turn has come to log what no request is waiting for. If not, it counts as changed once it has.
    pub fn may_do_chores(&mut self) -> bool {
        self.replicas.may_do_chores(self.now, self.shard)
    }
}
