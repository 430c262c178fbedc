//! A worker's way through a group: from an invitation, by leaving or a removal, to being out.

use serde::{Deserialize, Serialize};
use swarmpost_envelope::Address;

use super::Tracker;
use crate::{Entry, MembershipId};

/// Where a worker stands with a group. New variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// Invited, and not read until they accept.
    Invited,
    /// A member, as far as the device knows.
    Member,
    /// They have asked to leave, and what they had queued is still to go.
    Leaving,
    /// They have left, and an admin has yet to empty their leaf.
    Left,
    /// They have left, and their leaf is empty.
    Gone,
    /// An admin removed them.
    Removed,
}

/// A [`Standing`], with what the device keeps only then. New variants go at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Phase {
    Invited,
    Member,
    /// It `is_new` if it was asked for on this device, and no admin has been told yet.
    Leaving {
        is_new: bool,
    },
    /// The admins in `told` have lately been asked to let the worker go.
    Left {
        is_new: bool,
        told: Vec<Address>,
    },
    /// Every membership that records up to number `through` gave is known to have ended.
    Out {
        has_left: bool,
        through: u32,
    },
}

impl Phase {
    pub fn new(standing: Standing) -> Self {
        Self::with(standing, false, Vec::new(), 0)
    }

    pub fn with(standing: Standing, is_new: bool, told: Vec<Address>, through: u32) -> Self {
        match standing {
            Standing::Invited => Self::Invited,
            Standing::Member => Self::Member,
            Standing::Leaving => Self::Leaving { is_new },
            Standing::Left => Self::Left { is_new, told },
            Standing::Gone | Standing::Removed => Self::Out { has_left: standing == Standing::Gone, through },
        }
    }

    pub fn is_leave_new(&self) -> bool {
        matches!(self, Self::Leaving { is_new: true } | Self::Left { is_new: true, .. })
    }
}

impl Tracker {
    /// Where the worker stands.
    pub fn standing(&self) -> Standing {
        match self.phase {
            Phase::Invited => Standing::Invited,
            Phase::Member => Standing::Member,
            Phase::Leaving { .. } => Standing::Leaving,
            Phase::Left { .. } => Standing::Left,
            Phase::Out { has_left: true, .. } => Standing::Gone,
            Phase::Out { has_left: false, .. } => Standing::Removed,
        }
    }

    /// The one that they had in the last record that was opened.
    pub fn membership(&self) -> Option<MembershipId> {
        self.view.as_ref().map(|view| view.membership)
    }

    /// Accepts an invitation that was not taken up at once.
    pub fn join(&mut self) {
        if let Phase::Invited = self.phase {
            self.phase = Phase::Member;
        }
    }

    /// Gives up every membership that is known now, so that a backup which brings this back ends no later one.
    pub fn begin_leaving(&mut self) {
        let mut memberships = self.entry.memberships.clone();
        if self.view.is_none() {
            memberships.extend(
                self.offers.iter().copied().chain(self.offers.is_empty().then_some(MembershipId::FIRST)),
            );
        }
        self.entry.merge(&Entry {
            memberships: memberships.clone(),
            left: memberships,
            ..self.entry.clone()
        });
        self.phase = Phase::Leaving { is_new: true };
    }

    /// Hears that a leaver has nothing left to post.
    pub fn leave(&mut self) {
        self.phase = Phase::Left { is_new: self.phase.is_leave_new(), told: Vec::new() };
        self.doubt();
    }

    /// Whether the worker has, or may have, a membership that they have not given up.
    pub fn is_in(&self) -> bool {
        matches!(self.phase, Phase::Invited) || self.can_get_keys()
    }

    /// Whether the worker's membership is known to have ended.
    pub fn is_out(&self) -> bool {
        matches!(self.phase, Phase::Out { .. })
    }

    /// Whether the device follows the record, and may find new keys there.
    pub fn can_get_keys(&self) -> bool {
        matches!(self.phase, Phase::Member | Phase::Leaving { .. })
    }

    /// Whether the worker gave up the last membership that they had.
    pub(super) fn has_left(&self) -> bool {
        self.entry.memberships.last().is_some_and(|membership| self.entry.left.contains(membership))
    }

    /// Hears that record `number` has no membership for the worker. Another of their devices may know of a later one.
    pub(super) fn go_out(&mut self, number: u32) {
        let given = self
            .entry
            .memberships
            .iter()
            .map(|membership| membership.joined)
            .rfind(|joined| *joined <= number);
        let before = match self.phase {
            Phase::Out { through, .. } => Some(through),
            _ => self.view.as_ref().map(|view| view.membership.joined),
        };
        self.phase = Phase::Out { has_left: self.has_left(), through: given.max(before).unwrap_or(0) };
    }

    /// Whether this device saw `membership` end, so that only a swarm's loss can have brought it back.
    pub(super) fn has_ended(&self, membership: MembershipId) -> bool {
        let Phase::Out { through, .. } = self.phase else { return false };
        self.entry.left.contains(&membership)
            || self.entry.memberships.contains(&membership) && membership.joined <= through
    }
}
