//! What must outlive the entries that it replaces. It may be newer than they are, since replaying cannot lower it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmpost_base::MailboxId;
use swarmpost_base::codec::{self, DecodeError};
use swarmpost_map::{decode_with_tail, encode_with_tail};

use super::mailbox::Lapses;
use super::{Lease, Mailbox, Returned};
use crate::clock::ShardTime;
use crate::command::{Lanes, Rules};
use crate::custody::Custody;
use crate::locks::Recovery;

/// A [`Snapshot`], and then the lapses of each mailbox that has any, by its place. Custody follows in the next version.
const VERSION: u8 = 3;
/// Once a shard has had a loss, its [`Recovery`] follows those.
const VERSION_WITH_RECOVERY: u8 = 5;
/// Once lost mail has come back, the list of that follows too.
const VERSION_WITH_RETURNED: u8 = 6;
const VERSION_WITHOUT_LAPSES: u8 = 2;

#[derive(Default, Serialize, Deserialize)]
pub struct Snapshot {
    pub rules: Option<Rules>,
    pub expired: Lanes<u64>,
    pub time: ShardTime,
    /// The term and log index up to which its records hold every change.
    pub records_through: (u64, u64),
    pub mailboxes: Vec<Remains>,
    #[serde(skip)]
    pub custody: Option<Custody>,
    #[serde(skip)]
    pub recovery: Recovery,
    #[serde(skip)]
    pub returned: Arc<Returned>,
}

/// What is left of a mailbox without its items.
#[derive(Serialize, Deserialize)]
pub struct Remains {
    id: MailboxId,
    gone: Lanes<u64>,
    dropped: Lanes<u64>,
    forgiven: Lanes<u64>,
    lease: Option<Box<Lease>>,
    #[serde(skip)]
    lapses: Lapses,
}

/// As release 0.1.0 wrote it: the rules, the expiry indexes, and how many items are gone from each mailbox.
type Version1 = (Option<Rules>, Lanes<u64>, Vec<(MailboxId, Lanes<u64>)>);

impl Snapshot {
    pub fn encode(&self) -> Vec<u8> {
        let lapses = self.mailboxes.iter().map(|mailbox| &mailbox.lapses).enumerate();
        let lapses = Vec::from_iter(lapses.filter(|(_, lapses)| !lapses.is_empty()));
        if !self.returned.is_empty() {
            let all = (self, lapses, &self.custody, &self.recovery, &*self.returned);
            codec::encode_versioned(VERSION_WITH_RETURNED, &all)
        } else if self.recovery != Recovery::default() {
            codec::encode_versioned(VERSION_WITH_RECOVERY, &(self, lapses, &self.custody, &self.recovery))
        } else {
            encode_with_tail(VERSION, &(self, lapses), &self.custody)
        }
    }

    /// A new shard's is empty.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes {
            [] => Ok(Self::default()),
            [1, rest @ ..] => {
                let (rules, expired, gone): Version1 = codec::decode(rest)?;
                let mailboxes =
                    gone.into_iter().map(|(id, gone)| Remains { gone, ..Remains::of(&Mailbox::new(id)) });
                Ok(Self { rules, expired, mailboxes: mailboxes.collect(), ..Self::default() })
            }
            [VERSION_WITHOUT_LAPSES, rest @ ..] => codec::decode(rest),
            _ => {
                let (((body, custody), recovery), returned) = match bytes[0] {
                    VERSION_WITH_RETURNED => codec::decode(&bytes[1..])?,
                    VERSION_WITH_RECOVERY => (codec::decode(&bytes[1..])?, Returned::default()),
                    _ => ((decode_with_tail(VERSION, bytes)?, Recovery::default()), Returned::default()),
                };
                let (mut snapshot, all): (Self, Vec<(usize, Lapses)>) = body;
                for (place, lapses) in all {
                    snapshot.mailboxes.get_mut(place).ok_or(DecodeError::Malformed)?.lapses = lapses;
                }
                Ok(Self { custody, recovery, returned: Arc::new(returned), ..snapshot })
            }
        }
    }
}

/// What a snapshot says of those, if it can be read.
pub fn custody_and_expiry(snapshot: &[u8]) -> (Option<Custody>, Lanes<u64>) {
    let Snapshot { custody, expired, .. } = Snapshot::decode(snapshot).unwrap_or_default();
    (custody, expired)
}

impl Remains {
    pub fn of(mailbox: &Mailbox) -> Self {
        Self {
            id: mailbox.id,
            gone: Lanes::from_fn(|lane| mailbox.lanes[lane].gone),
            dropped: Lanes::from_fn(|lane| mailbox.lanes[lane].dropped),
            forgiven: Lanes::from_fn(|lane| mailbox.lanes[lane].forgiven),
            lease: mailbox.lease.clone(),
            lapses: mailbox.lapses.clone(),
        }
    }

    pub fn into_mailbox(self) -> Mailbox {
        let lanes = Lanes::from_fn(|lane| super::Sequence {
            last: self.gone[lane],
            gone: self.gone[lane],
            dropped: self.dropped[lane],
            forgiven: self.forgiven[lane],
            ..Default::default()
        });
        Mailbox { lanes, lease: self.lease, lapses: self.lapses, changed: true, ..Mailbox::new(self.id) }
    }
}
