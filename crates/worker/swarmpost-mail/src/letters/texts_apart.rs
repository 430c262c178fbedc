//! A text that is too long for a head lies in its message's parts. Another store may bring it without them.

use swarmpost_base::MessageId;
use swarmpost_store::Record;

use crate::letters::stored;
use crate::table::{Kind, Table};
use crate::{Result, Row, Tx};

/// By row. After a repair, a lost message's row may be another's.
const TEXTS: Table<(MessageId, String)> = Table::new(Kind::LongText);

impl Tx<'_> {
    /// A text that has come so.
    pub(crate) fn text_apart(&self, row: Row, id: MessageId) -> Result<Option<String>> {
        Ok(TEXTS.get(self, &row.0.to_le_bytes())?.filter(|(of, _)| *of == id).map(|(_, text)| text))
    }

    pub(crate) fn forget_text_apart(&self, row: Row) -> Result<()> {
        TEXTS.remove(self, &row.0.to_le_bytes())
    }

    /// Unless the message has its parts, or they hold no such text.
    pub(crate) fn keep_text_apart(&self, row: Row, record: &Record, text: String) -> Result<()> {
        let bytes = stored::manifest(record).map_or(0, |it| it.text_bytes as usize);
        if bytes > 0 && bytes == text.len() && self.lacks_parts(row, record)? {
            TEXTS.put(self, &row.0.to_le_bytes(), &(record.id, text))?;
            // That has it indexed again.
            self.db.messages().put(row, record)?;
        }
        Ok(())
    }
}
