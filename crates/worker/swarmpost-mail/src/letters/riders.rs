//! A letter that may wait stays out of the outbox until another goes to its mailbox, and then goes just before that.

use swarmpost_base::MailboxId;
use swarmpost_store::{Listed, Phase, Record};

use crate::letters::stored;
use crate::table::{Kind, Table};
use crate::{Result, Row, Tx};

/// Within each mailbox. A repair puts them all in the outbox.
const RIDERS: Table<Row> = Table::new(Kind::Rider);

pub(crate) fn may_wait(record: &Record) -> bool {
    stored::rules(record).may_wait && !record.is_urgent()
}

impl Tx<'_> {
    pub(crate) fn add_rider(&self, Listed { row, record, .. }: &Listed) -> Result<()> {
        self.riders(&record.mailbox).put(self, &row.0.to_le_bytes(), row)
    }

    pub(crate) fn is_rider(&self, row: Row, record: &Record) -> Result<bool> {
        Ok(self.riders(&record.mailbox).get(self, &row.0.to_le_bytes())?.is_some())
    }

    pub(crate) fn forget_rider(&self, row: Row, record: &Record) -> Result<()> {
        self.riders(&record.mailbox).remove(self, &row.0.to_le_bytes())
    }

    /// Puts a mailbox's in the outbox, in the order written.
    pub(crate) fn board_riders(&self, mailbox: &MailboxId) -> Result<()> {
        let (riders, outbox) = (self.riders(mailbox), self.db.outbox());
        let mut rows = riders.all(self)?;
        rows.sort_unstable();
        for row in rows {
            riders.remove(self, &row.0.to_le_bytes())?;
            if self.intact(row)?.is_some_and(|record| record.to.is_some() && record.mailbox == *mailbox)
                && let Listed { phase: Phase::UnderWay, conversation, record, .. } = self.listed(row)?
                && outbox.get(row)?.is_none()
            {
                outbox.add(row, &conversation, &record, false)?;
            }
        }
        Ok(())
    }

    fn riders(&self, mailbox: &MailboxId) -> Table<Row> {
        RIDERS.within(self, mailbox.as_bytes())
    }
}
