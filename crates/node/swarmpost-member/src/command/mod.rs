//! What a shard's log holds. The leader decides everything, so applying a command decides nothing.

mod version1;

use std::ops::{Index, IndexMut};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::codec::{self, DecodeError};
use swarmpost_base::{
    MailboxId, MessageId,
    limits::{HEAD_BYTES_MAX, PART_BYTES_MAX, PART_GRACE},
};
use swarmpost_map::{Date, Network};
use swarmpost_replica::Topics;
use swarmpost_wire::deposits::Deposit;
use swarmpost_wire::keeping::Age;
use swarmpost_wire::mail::{Item, ItemId, ItemKind, Lane, Tag};
use swarmpost_wire::record::Put;

use crate::clock::ShardTime;
use crate::custody::Custody;
use crate::ledger::Print;

const VERSION: u8 = 2;

/// One log entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command<'a> {
    /// One item of mail.
    #[serde(borrow)]
    Mail(Mail<'a>),
    /// Changes nothing. Its commit shows that a quorum is alive and writing.
    Confirm,
    /// The shard's clock read `at` once every item up to log index `through` was committed.
    Stamp { through: u64, at: ShardTime },
    /// In each lane, the items up to this log index have expired.
    Expire(Lanes<u64>),
    /// The owner has dropped each lane's items up to this number.
    Drop { mailbox: MailboxId, through: Lanes<u64> },
    /// The operator's settings from here on.
    Rules(Rules),
    /// A change to a mailbox's record, or a piece of one, when the shard's clock read `at`. It renews the lease.
    Put { mailbox: MailboxId, at: ShardTime, reserved: u64, put: Box<Put> },
    /// A record's lease has run out.
    Lapse(MailboxId),
    /// As `Put`, for a record that goes to a mirror or comes back from one. The last piece has its note.
    Copy {
        mailbox: MailboxId,
        at: ShardTime,
        reserved: u64,
        put: Box<Put>,
        is_whole: bool,
        note: Option<Bytes>,
    },
    /// A record's new [`crate::note::Note`].
    Note { mailbox: MailboxId, note: Bytes },
    /// The shard's epochs from here on.
    Custody(Box<Custody>),
    /// Sealed locks that the directory has given back.
    Deposits(Vec<Deposit>),
    /// Every lock that the losses up to this age may have taken is back.
    LocksSettled(Age),
    /// Only release 0.6.0 wrote it: the time in the stubs of the mail that follows.
    Served(Date),
    /// These heads, which a loss had taken, are back at these log indexes.
    Returned(Vec<(Print, u64)>),
}

impl<'a> Command<'a> {
    pub fn encode(&self) -> Bytes {
        codec::encode_versioned(VERSION, self).into()
    }

    /// Only its mailbox's readers wait for mail. Any other command may change what every reader is told.
    pub fn topic(&self) -> Option<Topics> {
        if let Self::Mail(mail) = self { Some(topic(&mail.mailbox)) } else { None }
    }

    /// Whether `entry` could change what is told to a reader of a mailbox for which `is_read` holds.
    pub fn concerns(entry: &'a [u8], is_read: impl Fn(MailboxId) -> bool) -> bool {
        match Self::decode(entry) {
            Ok(
                Self::Mail(Mail { mailbox, .. })
                | Self::Drop { mailbox, .. }
                | Self::Put { mailbox, .. }
                | Self::Copy { mailbox, .. }
                | Self::Note { mailbox, .. }
                | Self::Lapse(mailbox),
            ) => is_read(mailbox),
            Ok(
                Self::Confirm
                | Self::Stamp { .. }
                | Self::Rules(_)
                | Self::Custody(_)
                | Self::Served(_)
                | Self::Returned(_),
            ) => false,
            // A member that has not applied these refuses its readers, or has borrowed the deposits.
            Ok(Self::Deposits(_) | Self::LocksSettled(_)) => false,
            Ok(Self::Expire(_)) | Err(_) => true,
        }
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        match bytes {
            [version1::VERSION, rest @ ..] => codec::decode::<version1::Entry<'_>>(rest).map(Self::from),
            _ => codec::decode_versioned(VERSION, bytes),
        }
    }
}

/// Whether `entry` changes the lifetime or the epoch that every reply names.
pub fn is_for_all(entry: &[u8]) -> bool {
    matches!(Command::decode(entry), Ok(Command::Rules(_) | Command::Custody(_)))
}

/// What a mailbox's readers follow.
pub fn topic(mailbox: &MailboxId) -> Topics {
    Topics::of(mailbox.0.0[0])
}

/// An item, and the place that the leader gave it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mail<'a> {
    pub mailbox: MailboxId,
    /// Its number in its lane.
    pub number: u64,
    pub tag: Tag,
    /// The number of the mailbox's record, or 0.
    pub record: u32,
    pub id: MessageId,
    pub kind: ItemKind,
    /// Where a head's parts are.
    pub parts: Option<Parts>,
    #[serde(serialize_with = "serialize_bytes")]
    pub body: &'a [u8],
}

impl Mail<'_> {
    pub fn item_id(&self) -> ItemId {
        ItemId::new(self.id, self.kind)
    }

    /// The item, sharing its body with the `entry` that this was decoded from.
    ///
    /// Release 0.1.0 could commit an item past the limits. No reader could open it, so it keeps its place without a body.
    pub fn item(&self, entry: &Bytes) -> Item {
        let bytes_max = if self.kind.lane() == Lane::Main { HEAD_BYTES_MAX } else { PART_BYTES_MAX };
        let body = if self.body.len() <= bytes_max { entry.slice_ref(self.body) } else { Bytes::new() };
        Item { id: self.id, kind: self.kind, body }
    }
}

/// Serde would otherwise write a slice one byte at a time.
fn serialize_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// The stretch of the bulk lane that holds one head's parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parts {
    /// The log index of the oldest.
    pub first_index: u64,
    pub first_number: u64,
    pub last_number: u64,
    /// The size of their bodies.
    pub bytes: u32,
}

/// The part of the operator's policy that shapes a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rules {
    /// The version that they came from, so that a leader with an older one leaves them alone.
    pub network_version: u64,
    pub retention: Duration,
    pub mailbox_bytes_max: u64,
    pub feature_level: u32,
}

impl Rules {
    pub fn of(network: &Network) -> Self {
        let policy = &network.roster.policy;
        Self {
            network_version: network.version,
            retention: policy.retention,
            mailbox_bytes_max: policy.mailbox_bytes_max,
            feature_level: policy.feature_level,
        }
    }

    /// Whether these are newer than `other`, and say something else.
    pub fn supersede(&self, other: &Self) -> bool {
        self.network_version > other.network_version
            && *other != Self { network_version: other.network_version, ..*self }
    }

    /// How long a lane keeps an item.
    pub fn lifetime(&self, lane: Lane) -> Duration {
        match lane {
            Lane::Main => self.retention,
            Lane::Bulk => self.retention.saturating_add(self.part_grace()),
        }
    }

    /// How much longer parts live: a day, or less where that would dwarf a short retention.
    pub fn part_grace(&self) -> Duration {
        PART_GRACE.min(self.retention / 14)
    }
}

/// One value for each lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lanes<T> {
    pub main: T,
    pub bulk: T,
}

pub const LANES: [Lane; 2] = [Lane::Main, Lane::Bulk];

impl<T> Lanes<T> {
    pub fn from_fn(mut value: impl FnMut(Lane) -> T) -> Self {
        Self { main: value(Lane::Main), bulk: value(Lane::Bulk) }
    }
}

impl<T> Index<Lane> for Lanes<T> {
    type Output = T;

    fn index(&self, lane: Lane) -> &T {
        match lane {
            Lane::Main => &self.main,
            Lane::Bulk => &self.bulk,
        }
    }
}

impl<T> IndexMut<Lane> for Lanes<T> {
    fn index_mut(&mut self, lane: Lane) -> &mut T {
        match lane {
            Lane::Main => &mut self.main,
            Lane::Bulk => &mut self.bulk,
        }
    }
}
