//! What must outlive the entries that it replaces. It may be newer than they are, since replaying cannot lower it.

use serde::{Deserialize, Serialize};
use swarmpost_base::MailboxId;
use swarmpost_base::codec::{self, DecodeError};

use super::{Lease, Mailbox};
use crate::clock::ShardTime;
use crate::command::{Lanes, Rules};

const VERSION: u8 = 2;

#[derive(Default, Serialize, Deserialize)]
pub struct Snapshot {
    pub rules: Option<Rules>,
    pub expired: Lanes<u64>,
    pub time: ShardTime,
    /// The term and log index up to which its records hold every change.
    pub records_through: (u64, u64),
    pub mailboxes: Vec<Remains>,
}

/// What is left of a mailbox without its items.
#[derive(Serialize, Deserialize)]
pub struct Remains {
    id: MailboxId,
    gone: Lanes<u64>,
    dropped: Lanes<u64>,
    forgiven: Lanes<u64>,
    lease: Option<Box<Lease>>,
}

/// As release 0.1.0 wrote it: the rules, the expiry indexes, and how many items are gone from each mailbox.
type Version1 = (Option<Rules>, Lanes<u64>, Vec<(MailboxId, Lanes<u64>)>);

impl Snapshot {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode_versioned(VERSION, self)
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
            _ => codec::decode_versioned(VERSION, bytes),
        }
    }
}

impl Remains {
    pub fn of(mailbox: &Mailbox) -> Self {
        Self {
            id: mailbox.id,
            gone: Lanes::from_fn(|lane| mailbox.lanes[lane].gone),
            dropped: Lanes::from_fn(|lane| mailbox.lanes[lane].dropped),
            forgiven: Lanes::from_fn(|lane| mailbox.lanes[lane].forgiven),
            lease: mailbox.lease.clone(),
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
        Mailbox { lanes, lease: self.lease, changed: true, ..Mailbox::new(self.id) }
    }
}
