//! Why a request came to nothing.

use std::fmt;
use std::time::Duration;

use swarmpost_wire::mail::Refusal;

use crate::timing::{REST, TRY_GAP_MAX};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Failure {
    /// No answer in time.
    Silence,
    /// The link to the guard ended or was replaced.
    LinkLost,
    /// The middle failed, or none could be reached.
    Middle,
    /// The middle could not reach the member, or lost it.
    Member,
    /// The middle reaches no member that has a quorum, and will tell the guards when that ends. Only a read is told so.
    Swarm,
    /// The guard pushed back.
    GuardBusy(Duration),
    /// The middle pushed back, or a member that had not opened the onion.
    Busy(Duration),
    /// The member said no.
    Declined(Refusal),
    /// The member's answer was unusable, or settled nothing.
    Unsettled,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Silence => "no answer in time",
            Self::LinkLost => "the link to the guard ended",
            Self::Middle => "the middle relay failed",
            Self::Member => "the swarm member is unreachable",
            Self::Swarm => return Refusal::NoQuorum.fmt(f),
            Self::GuardBusy(_) | Self::Busy(_) => "a node is busy",
            Self::Declined(refusal) => return refusal.fmt(f),
            Self::Unsettled => "the answer was unusable",
        })
    }
}

impl Failure {
    /// Whether the swarm has said that it has no room.
    pub(crate) fn is_want_of_room(&self) -> bool {
        matches!(self, Self::Declined(refusal) if swarmpost_mail::is_want_of_room(refusal))
    }

    /// Whether the swarm could not be reached, or not enough of it.
    pub(super) fn is_unreached(&self) -> bool {
        matches!(self, Self::Silence | Self::Member | Self::Swarm | Self::Declined(Refusal::NoQuorum))
    }

    /// Whether one member is out, and the next may not be.
    pub(super) fn is_of_a_member(&self) -> bool {
        matches!(self, Self::Member | Self::Declined(Refusal::NoQuorum))
    }

    /// How long a busy node has asked to be left alone.
    pub(crate) fn asked_wait(&self) -> Option<Duration> {
        match *self {
            Self::GuardBusy(wait) | Self::Busy(wait) => Some(wait),
            Self::Declined(Refusal::Busy { retry_after_ms }) => {
                Some(Duration::from_millis(retry_after_ms.into()))
            }
            _ => None,
        }
        .map(|wait| wait.min(TRY_GAP_MAX))
    }

    /// How long it is sure to last.
    pub(super) fn least_wait(&self) -> Duration {
        let is_lasting = !self.is_passing() && *self != Self::Declined(Refusal::PartsMissing);
        self.asked_wait().unwrap_or(if is_lasting { REST } else { Duration::ZERO })
    }

    /// Whether the same request may well work once the nodes have recovered.
    pub(super) fn is_passing(&self) -> bool {
        match self {
            Self::Declined(refusal) => matches!(
                refusal,
                Refusal::NoQuorum
                    | Refusal::Elsewhere(_)
                    | Refusal::Busy { .. }
                    | Refusal::Damaged
                    | Refusal::AwaitsLocks
            ),
            _ => true,
        }
    }
}

/// Whether no member, at any later time, would answer an owner's request differently.
pub(crate) fn is_final(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Diverged | Refusal::NotOwner | Refusal::Malformed)
}
