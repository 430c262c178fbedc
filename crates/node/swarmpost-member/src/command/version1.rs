//! Reads the entries that release 0.1.0 wrote. Nothing writes them.

use serde::Deserialize;
use swarmpost_base::{MailboxId, MessageId, WallTime};
use swarmpost_wire::mail::{ItemKind, Tag};

use super::{Command, Lanes, Mail, Parts, Rules};

pub const VERSION: u8 = 1;

#[derive(Deserialize)]
pub enum Entry<'a> {
    Mail {
        mailbox: MailboxId,
        number: u64,
        id: MessageId,
        kind: ItemKind,
        /// The first part's log index and number, and the last one's number.
        parts: Option<(u64, u64, u64)>,
        body: &'a [u8],
    },
    Confirm,
    Stamp {
        _through: u64,
        _at: WallTime,
    },
    Expire(Lanes<u64>),
    Drop {
        mailbox: MailboxId,
        through: Lanes<u64>,
    },
    Rules(Rules),
}

impl<'a> From<Entry<'a>> for Command<'a> {
    fn from(entry: Entry<'a>) -> Self {
        match entry {
            Entry::Mail { mailbox, number, id, kind, parts, body } => {
                // The entry does not give its parts' size, so they count against no quota.
                let parts = parts.map(|(first_index, first_number, last_number)| Parts {
                    first_index,
                    first_number,
                    last_number,
                    bytes: 0,
                });
                Self::Mail(Mail { mailbox, number, tag: Tag::default(), record: 0, id, kind, parts, body })
            }
            // A wall clock may have been wrong either way, so the mail waits for the shard's own first stamp.
            Entry::Confirm | Entry::Stamp { .. } => Self::Confirm,
            Entry::Expire(through) => Self::Expire(through),
            Entry::Drop { mailbox, through } => Self::Drop { mailbox, through },
            Entry::Rules(rules) => Self::Rules(rules),
        }
    }
}
