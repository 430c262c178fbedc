//! The record of the all-staff list changes whenever the book has, so a fetch asks for the book only if that list's
//! answer has a new record. If the list cannot be read, the book is asked for regardless.

use std::collections::BTreeMap;

use swarmpost_base::{MailboxId, Moment};
use swarmpost_mail::{Result, Tx};
use swarmpost_wire::mail::Reply;

use crate::reading::Reading;
use crate::requests::{News, Report};

/// One failure is most likely chance.
const FAILURES_MAX: u32 = 2;

#[derive(Default)]
pub(crate) struct Herald {
    /// When the last fetch began, until the list has answered it.
    awaited_since: Option<Moment>,
    list: Option<MailboxId>,
    /// Rises whenever a wait ends.
    pub revision: u64,
}

impl Herald {
    pub(crate) fn await_answer(&mut self, now: Moment) {
        self.awaited_since = Some(now);
    }

    pub(crate) fn is_awaited(&self) -> bool {
        self.awaited_since.is_some()
    }

    pub(crate) fn advance(&mut self, tx: &Tx, readings: &mut BTreeMap<MailboxId, Reading>) -> Result<()> {
        if !self.is_awaited() {
            return Ok(());
        }
        self.list = tx.all_staff_mailbox()?;
        // For a list that is not being read at all, the book has been asked for from the start.
        let Some(reading) = self.list.and_then(|list| readings.get_mut(&list)) else {
            self.end_wait();
            return Ok(());
        };
        if reading.stuck.is_some() || reading.retries().any(|retry| retry.failures() >= FAILURES_MAX) {
            tx.read_book_unannounced()?;
            self.end_wait();
        }
        Ok(())
    }

    /// Any record comes before the first page.
    pub(crate) fn hear(&mut self, mailbox: MailboxId, report: &Report) {
        let is_answer = match &report.news {
            News::Reply { reply: Reply::Record(page), .. } => page.end,
            News::Reply { reply, .. } => matches!(reply, Reply::Page(_)),
            _ => false,
        };
        if is_answer
            && self.list == Some(mailbox)
            && self.awaited_since.is_some_and(|at| at <= report.started)
        {
            self.end_wait();
        }
    }

    fn end_wait(&mut self) {
        (self.awaited_since, self.revision) = (None, self.revision + 1);
    }
}
