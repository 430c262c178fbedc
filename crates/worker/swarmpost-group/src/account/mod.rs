//! All that a worker's devices share: their groups, contacts, names and timers.
//!
//! It is a set of [`Fact`]s. Two about one subject merge into one, whatever their order and however often each comes.

mod blocks;
mod names;
mod record;
mod released;
mod withdrawals;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, WallTime, codec};
use swarmpost_envelope::Timer;
use swarmpost_wire::mail::Era;

pub use blocks::{Came, Decision, Decisions};
pub use names::{Claim, Claims, NOBODY, NameHash, Use};
pub use record::AccountRecord;
pub use withdrawals::Withdrawals;

use crate::Entry;

/// One thing that a worker's devices know. New variants go at the end: a device leaves alone those that it cannot read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    /// A group that the worker is in, or has been.
    Group {
        /// How to find it.
        entry: Entry,
        /// The number of a record in which it had the entry's name, or 0.
        named_in: u32,
    },
    /// What a name stands for, or once did.
    Name(Claim),
    /// Whether somebody's mail is passed over.
    Block {
        /// Who.
        person: PublicKey,
        /// The higher wins.
        version: u64,
        /// Of equal versions, the block wins.
        is_blocked: bool,
    },
    /// A device besides the first.
    Device([u8; 16]),
    /// Another admin's word for a group after a loss. It comes as mail, which the device that fetched it may drop.
    Word {
        /// The group's conversation.
        group: PublicKey,
        /// Whose.
        admin: PublicKey,
        /// The era that it is for.
        era: Era,
    },
    /// Where somebody's blocks began and ended in one mailbox.
    Blocks {
        /// Who.
        person: PublicKey,
        /// The worker's, or a group's.
        mailbox: MailboxId,
        /// The places.
        decisions: Decisions,
    },
    /// A device that keeps in step with the others.
    Presence(Presence),
    /// A conversation's timer. A keyed hash stands for the conversation, since a fact outlasts its deletion.
    Timer([u8; 32], Timer),
    /// The conversation of a group from version 0.1, whose earlier mailboxes only the worker's own mail names.
    Moved(PublicKey),
    /// The letters that brought a conversation's timer, by which any device can undo it if their writer proves to be a thief.
    TimerSetters {
        /// As in [`Fact::Timer`].
        of: [u8; 32],
        /// The greater wins.
        timer: Timer,
        /// When the first letter with it was saved. For one timer, the earlier wins.
        since: WallTime,
        /// Encoded.
        letters: Vec<u8>,
    },
    /// When a decision was made by the network's clock, if its version says otherwise. The greater wins.
    Dated {
        /// [`Subject::hash`] of the decision.
        of: [u8; 32],
        /// Its [`Fact::version`].
        version: u64,
        /// The time.
        at: WallTime,
    },
    /// Messages that the worker has taken back.
    Withdrawn(Withdrawals),
}

/// That a device is in use. Of two for the same device and key, the greater wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Presence {
    /// The key that it had, so that a sign-out ends this.
    pub key: PublicKey,
    /// Random.
    pub id: [u8; 8],
    /// When it last said so.
    pub seen_at: WallTime,
    /// When it was linked or restored, or 0 for the worker's first.
    pub added_at: WallTime,
}

/// What a [`Fact`] is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Subject {
    /// A group's conversation.
    Group(PublicKey),
    /// A name, and a person or group.
    Name(NameHash, PublicKey),
    /// A person.
    Block(PublicKey),
    /// A device.
    Device([u8; 16]),
    /// A hash of all that the fact says.
    Word([u8; 32]),
    /// A person and a mailbox.
    Blocks(PublicKey, MailboxId),
    /// A key and a device.
    Presence(PublicKey, [u8; 8]),
    /// A conversation's keyed hash.
    Timer([u8; 32]),
    /// A group's conversation.
    Moved(PublicKey),
    /// A conversation's keyed hash.
    TimerSetters([u8; 32]),
    /// Another subject's hash.
    Dated([u8; 32]),
    /// A share of the withdrawals.
    Withdrawn(u8),
}

impl Subject {
    /// What stands for it in a [`Fact::Dated`].
    pub fn hash(&self) -> [u8; 32] {
        blake3::hash(&codec::encode(self)).into()
    }
}

impl Fact {
    /// Stands for the other devices of releases up to 0.4.0, which had no IDs.
    pub const RELEASED_DEVICES: Self = Self::Device([0; 16]);

    /// What it is about.
    pub fn subject(&self) -> Subject {
        match self {
            Self::Group { entry, .. } => Subject::Group(entry.charter.conversation()),
            Self::Name(claim) => Subject::Name(claim.name, claim.owner),
            Self::Block { person, .. } => Subject::Block(*person),
            Self::Blocks { person, mailbox, .. } => Subject::Blocks(*person, *mailbox),
            Self::Presence(it) => Subject::Presence(it.key, it.id),
            Self::Timer(of, _) => Subject::Timer(*of),
            Self::TimerSetters { of, .. } => Subject::TimerSetters(*of),
            Self::Dated { of, .. } => Subject::Dated(*of),
            Self::Withdrawn(it) => Subject::Withdrawn(it.share),
            Self::Moved(group) => Subject::Moved(*group),
            Self::Device(id) => Subject::Device(*id),
            Self::Word { .. } => Subject::Word(blake3::hash(&codec::encode(self)).into()),
        }
    }

    /// If it is a decision: the number by which the higher wins, and the time that this claims.
    pub fn version(&self) -> Option<(u64, WallTime)> {
        match *self {
            Self::Name(Claim { version, .. }) => Some((version, WallTime(version & !names::WRITTEN_ONCE))),
            Self::Block { version, .. } => Some((version, WallTime(version))),
            Self::Timer(_, Timer { set_at, .. }) => Some((set_at, WallTime(set_at.saturating_mul(1000)))),
            _ => None,
        }
    }

    /// The same decision under another version.
    pub fn with_version(mut self, new: u64) -> Self {
        if let Self::Name(Claim { version, .. })
        | Self::Block { version, .. }
        | Self::Timer(_, Timer { set_at: version, .. }) = &mut self
        {
            *version = new;
        }
        self
    }

    /// What it says together with `other`, which has the same subject.
    pub fn merged(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::Group { entry, named_in }, Self::Group { entry: theirs, named_in: number }) => {
                let mut both = [(*named_in, entry), (*number, theirs)];
                both.sort_by_key(|&(number, entry)| (number, &entry.name, codec::encode(&entry.charter)));
                let (named_in, mut entry) = (both[1].0, both[1].1.clone());
                entry.merge(both[0].1);
                Self::Group { entry, named_in }
            }
            (Self::Name(own), Self::Name(theirs)) => Self::Name(own.max(theirs).clone()),
            (
                Self::Block { version, is_blocked, .. },
                Self::Block { version: theirs, is_blocked: blocks, .. },
            ) if (theirs, blocks) > (version, is_blocked) => other.clone(),
            (Self::Blocks { person, mailbox, decisions }, Self::Blocks { decisions: theirs, .. }) => {
                Self::Blocks { person: *person, mailbox: *mailbox, decisions: decisions.merged(theirs) }
            }
            (Self::Withdrawn(own), Self::Withdrawn(theirs)) => Self::Withdrawn(own.merged(theirs)),
            (Self::Presence(own), Self::Presence(theirs)) => Self::Presence(*own.max(theirs)),
            (Self::Timer(of, own), Self::Timer(_, theirs)) => Self::Timer(*of, *own.max(theirs)),
            (
                Self::TimerSetters { timer, since, letters, .. },
                Self::TimerSetters { timer: theirs, since: then, letters: others, .. },
            ) if (theirs, since, others) > (timer, then, letters) => other.clone(),
            (Self::Dated { version, at, .. }, Self::Dated { version: theirs, at: then, .. })
                if (theirs, then) > (version, at) =>
            {
                other.clone()
            }
            _ => self.clone(),
        }
    }
}

/// One fact for each subject.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountState(BTreeMap<Subject, Fact>);

impl AccountState {
    /// Takes in what another device knows.
    pub fn merge(&mut self, facts: impl IntoIterator<Item = Fact>) {
        for fact in facts {
            self.0.entry(fact.subject()).and_modify(|own| *own = own.merged(&fact)).or_insert(fact);
        }
    }

    /// What it says of one subject.
    pub fn get(&self, subject: &Subject) -> Option<&Fact> {
        self.0.get(subject)
    }

    /// All that it says.
    pub fn facts(&self) -> impl DoubleEndedIterator<Item = &Fact> {
        self.0.values()
    }

    /// What it says of names.
    pub fn claims(&self) -> impl Iterator<Item = &Claim> {
        self.facts().filter_map(|fact| if let Fact::Name(claim) = fact { Some(claim) } else { None })
    }

    /// What it says of groups.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.facts().filter_map(|fact| if let Fact::Group { entry, .. } = fact { Some(entry) } else { None })
    }
}

impl FromIterator<Fact> for AccountState {
    fn from_iter<I: IntoIterator<Item = Fact>>(facts: I) -> Self {
        let mut state = Self::default();
        state.merge(facts);
        state
    }
}
