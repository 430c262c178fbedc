//! A text that is too long for a head lies in its message's parts. Where those stay behind, it travels by itself.

use swarmpost_base::{MessageId, PublicKey};
use swarmpost_store::{Listed, Phase, Record};

use super::Devices;
use super::copies::LONG_TEXT_BYTES_MAX;
use crate::letters::stored;
use crate::table::{Kind, Table};
use crate::{Error, MessageRef, Result, Row};

/// By row. After a repair, a lost message's row may be another's.
const TEXTS: Table<(MessageId, String)> = Table::new(Kind::LongText);

/// The size of a message's text, if that can travel so.
pub(super) fn long_text_bytes(record: &Record) -> Option<usize> {
    Some(stored::manifest(record)?.text_bytes as usize)
        .filter(|bytes| (1..=LONG_TEXT_BYTES_MAX).contains(bytes))
}

impl Devices<'_> {
    /// One that has come so.
    pub(crate) fn long_text(self, row: Row, id: MessageId) -> Result<Option<String>> {
        Ok(TEXTS.get(self.0, &row.0.to_le_bytes())?.filter(|(of, _)| *of == id).map(|(_, text)| text))
    }

    pub(crate) fn forget_long_text(self, row: Row) -> Result<()> {
        TEXTS.remove(self.0, &row.0.to_le_bytes())
    }

    pub(super) fn long_text_to_carry(self, listed: &Listed) -> Result<Option<String>> {
        let (tx, &Listed { row, ref record, .. }) = (self.0, listed);
        if long_text_bytes(record).is_none() {
            return Ok(None);
        }
        // Somebody else's parts are safe to unpack only once they have been delivered.
        let is_safe = record.to.is_some() || tx.listed(row)?.phase == Phase::Done;
        match is_safe.then(|| tx.content(row)) {
            None | Some(Err(Error::Incomplete | Error::Damaged(_) | Error::Unpack)) => {
                self.long_text(row, record.id)
            }
            Some(whole) => Ok(Some(whole?.text)),
        }
    }

    pub(super) fn take_long_text(self, conversation: &PublicKey, of: MessageRef, text: String) -> Result<()> {
        let (tx, Some(row)) = (self.0, self.0.row_of(conversation, of)?) else { return Ok(()) };
        let record = tx.listed(row)?.record;
        if long_text_bytes(&record).is_some() { self.keep_long_text(row, &record, text) } else { Ok(()) }
    }

    /// Unless the message has its parts, or they hold no such text.
    pub(super) fn keep_long_text(self, row: Row, record: &Record, text: String) -> Result<()> {
        let (tx, bytes) = (self.0, stored::manifest(record).map_or(0, |it| it.text_bytes as usize));
        if bytes > 0 && bytes == text.len() && tx.lacks_parts(row, record)? {
            TEXTS.put(tx, &row.0.to_le_bytes(), &(record.id, text))?;
            // That has it indexed again.
            tx.db.messages().put(row, record)?;
        }
        Ok(())
    }
}
