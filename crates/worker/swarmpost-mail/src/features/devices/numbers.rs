//! Each shown message's number in its mailbox. Another device's block is told by those where it may begin.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, MessageId, PublicKey, WallTime};
use swarmpost_store::{Keys, Mailbox, Record};

use super::Devices;
use crate::table::{Kind, Table};
use crate::{Result, Row};

const SHOWN: Table<Shown> = Table::new(Kind::ShownAs);
/// How far back a conversation is searched.
const ROWS_MAX: usize = 4096;

#[derive(Serialize, Deserialize)]
struct Shown {
    /// After a repair, a lost message's row may be another's.
    id: MessageId,
    number: u64,
    /// The mailbox's count of losses then. After the next, the number may be another item's.
    losses: u64,
}

impl Devices<'_> {
    pub(crate) fn note_number(self, row: Row, mailbox: &MailboxId, id: MessageId, number: u64) -> Result<()> {
        if !self.0.has_other_devices()? {
            return Ok(());
        }
        let losses = self.0.db.mailboxes().get(mailbox)?.losses;
        SHOWN.put(self.0, &row.0.to_le_bytes(), &Shown { id, number, losses })
    }

    pub(crate) fn forget_number(self, row: Row) -> Result<()> {
        SHOWN.remove(self.0, &row.0.to_le_bytes())
    }

    /// That of a person's last message that this device had shown `before` some time, if it is past the number `after`.
    pub(crate) fn last_shown(
        self,
        person: &PublicKey,
        mailbox: &Mailbox,
        after: u64,
        before: WallTime,
    ) -> Result<Option<u64>> {
        let tx = self.0;
        let conversation = if let Keys::Group(group) = &mailbox.keys { group } else { person };
        for row in tx.rows_of(conversation)?.into_iter().rev().take(ROWS_MAX) {
            let Some(Record { id, from, stored_at, mailbox: came_by, .. }) = tx.intact(row)? else {
                continue;
            };
            let shown = SHOWN.get(tx, &row.0.to_le_bytes())?;
            match shown.filter(|it| it.id == id && came_by == mailbox.name && it.losses == mailbox.losses) {
                Some(Shown { number, .. }) if number <= after => break,
                Some(Shown { number, .. }) if from == *person && stored_at < before => {
                    return Ok(Some(number));
                }
                _ => {}
            }
        }
        Ok(None)
    }
}
