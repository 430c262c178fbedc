//! A text that is too long for a head lies in its message's parts. Where those stay behind, it travels by itself.

use swarmpost_base::PublicKey;
use swarmpost_store::{Listed, Phase, Record};

use super::Devices;
use super::copies::LONG_TEXT_BYTES_MAX;
use crate::letters::stored;
use crate::{Error, MessageRef, Result};

/// The size of a message's text, if that can travel so.
pub(super) fn long_text_bytes(record: &Record) -> Option<usize> {
    Some(stored::manifest(record)?.text_bytes as usize)
        .filter(|bytes| (1..=LONG_TEXT_BYTES_MAX).contains(bytes))
}

impl Devices<'_> {
    pub(super) fn long_text_to_carry(self, listed: &Listed) -> Result<Option<String>> {
        let (tx, &Listed { row, ref record, .. }) = (self.0, listed);
        if long_text_bytes(record).is_none() {
            return Ok(None);
        }
        // Somebody else's parts are safe to unpack only once they have been delivered.
        let is_safe = record.to.is_some() || tx.listed(row)?.phase == Phase::Done;
        match is_safe.then(|| tx.content(row)) {
            None | Some(Err(Error::Incomplete | Error::Damaged(_) | Error::Unpack)) => {
                tx.text_apart(row, record.id)
            }
            Some(whole) => Ok(Some(whole?.text)),
        }
    }

    pub(super) fn take_long_text(self, conversation: &PublicKey, of: MessageRef, text: String) -> Result<()> {
        let (tx, Some(row)) = (self.0, self.0.row_of(conversation, of)?) else { return Ok(()) };
        let record = tx.listed(row)?.record;
        if long_text_bytes(&record).is_some() { tx.keep_text_apart(row, &record, text) } else { Ok(()) }
    }
}
