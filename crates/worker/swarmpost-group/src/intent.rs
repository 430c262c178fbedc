//! What an admin wants of a group, and how that can end.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_envelope::{Address, Timer};
use swarmpost_wire::record::SUCCESSIONS_MAX;

use crate::{ADMINS_MAX, MEMBERS_MAX, POSTERS_MAX};

/// Names an intent in the group's history, so that no retry, copy or backup carries it out twice.
pub type IntentId = [u8; 8];

/// How an intent ended.
pub type Outcome = (IntentId, Result<(), Rejection>);

/// What an admin wants. New variants go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wish {
    /// Adds people. One who is a member already gets a new membership, which no earlier leave of theirs ends.
    Add(Vec<Address>),
    /// Removes others.
    Remove(Vec<Address>),
    /// Lets a member go who asked to, if they still have the membership that this record gave them. The only admin of
    /// other members gets a new membership instead, so that the group goes on.
    Release(Address, u32),
    /// Makes members admins.
    Promote(Vec<Address>),
    /// Makes admins ordinary members.
    Demote(Vec<Address>),
    /// Gives the group another name.
    Rename(String),
    /// [`Wish::Release`], for an admin who has agreed that the group closes if there is no other.
    Close(Address, u32),
    /// Makes a record, even if nothing else changes. Every reader hears of that.
    Renew,
    /// Makes members [posters](crate::Terms::posters).
    AddPosters(Vec<Address>),
    /// Ends that.
    RemovePosters(Vec<Address>),
    /// Sets the timer of posts, unless a later one has been set.
    SetTimer(Timer),
    /// Opens a registrar's group that an earlier release let it close, with nobody else in it.
    Reopen,
    /// Has an announcement group [keep a roll](crate::Terms::has_roll) from now on.
    KeepRoll,
}

impl Wish {
    /// Whom it is about.
    pub fn people(&self) -> &[Address] {
        match self {
            Self::Add(people)
            | Self::Remove(people)
            | Self::Promote(people)
            | Self::Demote(people)
            | Self::AddPosters(people)
            | Self::RemovePosters(people) => people,
            Self::Release(person, _) | Self::Close(person, _) => std::slice::from_ref(person),
            Self::Rename(_) | Self::Renew | Self::SetTimer(_) | Self::Reopen | Self::KeepRoll => &[],
        }
    }

    pub(crate) fn strike(&mut self, others: &[Address]) {
        if let Self::Add(people)
        | Self::Remove(people)
        | Self::Promote(people)
        | Self::Demote(people)
        | Self::AddPosters(people)
        | Self::RemovePosters(people) = self
        {
            let others = BTreeSet::from_iter(others);
            people.retain(|person| !others.contains(person));
        }
    }

    pub(crate) fn shares_people(&self, other: &Self) -> bool {
        let others = BTreeSet::from_iter(other.people());
        self.people().iter().any(|person| others.contains(person))
    }

    pub(crate) fn shuts_out(&self) -> bool {
        matches!(self, Self::Remove(_) | Self::Release(..) | Self::Close(..))
    }

    /// Whether it ends the term of `admin`.
    pub fn ousts(&self, admin: &Address) -> bool {
        (self.shuts_out() || matches!(self, Self::Demote(_))) && self.people().contains(admin)
    }
}

/// A wish that waits its turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intent {
    /// Its name.
    pub id: IntentId,
    /// The number of the last record that its author knew of, or that it has been judged by.
    pub made_at: u32,
    /// What is wanted.
    pub wish: Wish,
}

/// Why an intent will not be carried out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// Another admin got there first, or the group is closed.
    #[error("only the group's admins can do that")]
    NotAdmin,
    /// Only a member can be made an admin.
    #[error("that person is not in the group")]
    NotAMember,
    /// Somebody must be able to change it.
    #[error("a group needs an admin; make another one first")]
    LastAdmin,
    /// Past [`MEMBERS_MAX`].
    #[error("a group can have {MEMBERS_MAX} members")]
    TooManyMembers,
    /// Past [`ADMINS_MAX`].
    #[error("a group can have {ADMINS_MAX} admins")]
    TooManyAdmins,
    /// Each admin who goes takes one of [`SUCCESSIONS_MAX`].
    #[error("this group has lost {SUCCESSIONS_MAX} admins, and can take no more; make a new group")]
    TooManySuccessions,
    /// The name is too long, or nobody could own an address.
    #[error("a name is too long, or an address holds no usable key")]
    BadInput,
    /// The history no longer shows whether it was carried out, by a copy of this device say.
    #[error("the group has changed too much since then; make the change again if it is still wanted")]
    Outdated,
    /// The record, or its shard, is full.
    #[error("the group's swarm has no room for it")]
    NoRoom,
    /// Past [`POSTERS_MAX`].
    #[error("a group can have {POSTERS_MAX} posters")]
    TooManyPosters,
    /// See [`crate::Charter::registrar`].
    #[error("a team or all-staff stays with the registrar, who is its admin for good")]
    StaysWithRegistrar,
    /// Only two devices' clocks order them, so a person decides.
    #[error("another timer was set meanwhile, and stands; set yours again if it is still wanted")]
    OtherTimer,
}
