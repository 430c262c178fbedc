//! The network's settings, and which of two facts about one counts.

use std::{collections::BTreeSet, mem, num::NonZeroU64, time::Duration};

use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_map::{About, BookChoices, Column, Roster};

use crate::{Decision, Fact, FactId};

/// A fact names more than the last that it replaces, for a set that lacks some in between.
const REPLACED_MAX: usize = 16;

/// The fact behind each of a roster's settings, in the order of [`Setting::all`].
pub(crate) const PUBLISHED: Column<Fact> = Column::new(32);

/// The facts behind the settings of `roster`. A restored directory gets them back with the fleet's map, and so undoes none.
pub fn published_in(roster: &Roster) -> impl Iterator<Item = Fact> {
    roster.annex.rows(PUBLISHED).map(|(_, fact)| fact)
}

/// One setting, with a value. It is stored: add kinds at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    /// See [`swarmpost_map::Policy::retention`].
    Retention(Duration),
    /// See [`swarmpost_map::Policy::replace_after`].
    ReplaceAfter(Duration),
    /// See [`swarmpost_map::Policy::mailbox_bytes_max`].
    MailboxBytes(u64),
    /// See [`swarmpost_map::Policy::copy_bytes_per_second`].
    CopyBytesPerSecond(u64),
    /// See [`About::dns_name`].
    DnsName(Option<String>),
    /// See [`Roster::monitor`].
    Monitor(Option<PublicKey>),
    /// See [`Roster::site_copy_bytes_per_second`].
    SiteCopyBytesPerSecond(NonZeroU64),
    /// See [`Roster::book_choices`].
    Books(BookChoices),
}

impl Setting {
    /// Every setting of a network.
    pub fn all(about: &About, roster: &Roster) -> Vec<Self> {
        vec![
            Self::Retention(roster.policy.retention),
            Self::ReplaceAfter(roster.policy.replace_after),
            Self::MailboxBytes(roster.policy.mailbox_bytes_max),
            Self::CopyBytesPerSecond(roster.policy.copy_bytes_per_second),
            Self::DnsName(about.dns_name.clone()),
            Self::Monitor(roster.monitor),
            Self::SiteCopyBytesPerSecond(roster.site_copy_bytes_per_second()),
            Self::Books(roster.book_choices()),
        ]
    }

    /// Gives a network this value, if it could work with it.
    pub fn apply(&self, about: &mut About, roster: &mut Roster) -> Result<(), &'static str> {
        let mut policy = roster.policy.clone();
        match self {
            Self::Retention(time) => policy.retention = *time,
            Self::ReplaceAfter(time) => policy.replace_after = *time,
            Self::MailboxBytes(bytes) => policy.mailbox_bytes_max = *bytes,
            Self::CopyBytesPerSecond(bytes) => policy.copy_bytes_per_second = *bytes,
            Self::DnsName(name) => about.dns_name.clone_from(name),
            Self::Monitor(key) => roster.monitor = *key,
            Self::SiteCopyBytesPerSecond(bytes) => roster.set_site_copy_bytes_per_second(*bytes),
            Self::Books(choices) => roster.set_book_choices(choices),
        }
        policy.check().map(|()| roster.policy = policy)
    }

    pub(crate) fn is_same_kind(&self, other: &Self) -> bool {
        mem::discriminant(self) == mem::discriminant(other)
    }
}

/// A fact about a setting.
#[derive(Clone, Debug)]
pub(crate) struct Claim {
    pub fact: Fact,
    pub setting: Setting,
    id: FactId,
    replaces: Vec<FactId>,
    /// A decision counts for more than what a map showed. Then the later counts.
    rank: (bool, u64),
}

impl Claim {
    pub fn is_decided(&self) -> bool {
        self.rank.0
    }

    pub fn of(fact: &Fact) -> Option<Self> {
        let (setting, replaces, rank) = match fact.decision()? {
            Decision::Set { setting, replaces } => (setting, replaces, (true, fact.at.0)),
            Decision::SawSetting(version, setting) => (setting, Vec::new(), (false, version)),
            _ => return None,
        };
        Some(Self { fact: fact.clone(), setting, id: fact.id(), replaces, rank })
    }
}

/// The one that counts, of `claims` about one setting.
///
/// A shorter retention deletes mail, so no clock chooses it: of two that knew nothing of each other, the longer counts.
pub(crate) fn winner<'a>(claims: impl Iterator<Item = &'a Claim> + Clone) -> Option<&'a Claim> {
    standing(claims).max_by_key(|claim| {
        let retention = if let Setting::Retention(time) = claim.setting { Some(time) } else { None };
        (retention, claim.rank, claim.id)
    })
}

/// Those of `claims` that none replaces.
pub(crate) fn standing<'a>(
    claims: impl Iterator<Item = &'a Claim> + Clone,
) -> impl Iterator<Item = &'a Claim> {
    let replaced = replaced(claims.clone());
    claims.filter(move |claim| !replaced.contains(&claim.id))
}

/// What a new fact must name, to count in place of all `claims`.
pub(crate) fn to_replace<'a>(claims: impl Iterator<Item = &'a Claim> + Clone) -> Vec<FactId> {
    let (replaced, mut claims) = (replaced(claims.clone()), Vec::from_iter(claims));
    claims.sort_by_key(|claim| (!replaced.contains(&claim.id), claim.rank));
    let standing = claims.iter().filter(|claim| !replaced.contains(&claim.id)).count();
    claims.iter().rev().take(REPLACED_MAX.max(standing)).map(|claim| claim.id).collect()
}

fn replaced<'a>(claims: impl Iterator<Item = &'a Claim>) -> BTreeSet<FactId> {
    claims.flat_map(|claim| &claim.replaces).copied().collect()
}
