//! A new record of the all-staff list has the book read, so a fetch asks for the book only once that list has answered.
//! It asks even if the record is the same, since a registrar may have been cut off between the book and the list.

use std::collections::BTreeMap;

use swarmpost_base::{MailboxId, Moment};
use swarmpost_mail::{Result, Tx};
use swarmpost_wire::mail::Reply;

use crate::network::Network;
use crate::reading::Reading;
use crate::requests::{News, Report};

/// One failure is most likely chance.
const FAILURES_MAX: u32 = 2;

#[derive(Default)]
pub(crate) struct Herald {
    /// When the last fetch began, until the list has answered it.
    awaited_since: Option<Moment>,
    list: Option<MailboxId>,
    /// Whether it has answered with no new record.
    is_unchanged: bool,
    /// Rises whenever a wait ends.
    pub revision: u64,
}

impl Herald {
    pub(crate) fn await_answer(&mut self, now: Moment) {
        (self.awaited_since, self.is_unchanged) = (Some(now), false);
    }

    pub(crate) fn is_awaited(&self) -> bool {
        self.awaited_since.is_some()
    }

    pub(crate) fn advance(
        &mut self,
        tx: &Tx,
        network: &Network,
        readings: &mut BTreeMap<MailboxId, Reading>,
    ) -> Result<()> {
        if !self.is_awaited() {
            return Ok(());
        }
        self.list = tx.all_staff_mailbox()?;
        // For a list that is not being read at all, the book has been asked for from the start.
        let Some(reading) = self.list.and_then(|list| readings.get_mut(&list)) else {
            self.end_wait();
            return Ok(());
        };
        let is_failing =
            reading.stuck.is_some() || reading.retries().any(|retry| retry.failures() >= FAILURES_MAX);
        if self.is_unchanged || reading.is_at_end(network) || is_failing {
            tx.read_book_unannounced()?;
            self.end_wait();
        }
        Ok(())
    }

    /// Any record comes before the first page.
    pub(crate) fn hear(&mut self, mailbox: MailboxId, report: &Report) {
        if self.list == Some(mailbox) && self.awaited_since.is_some_and(|at| at <= report.started) {
            match &report.news {
                News::Reply { reply: Reply::Record(page), .. } if page.end => self.end_wait(),
                News::Reply { reply: Reply::Page(_), .. } => self.is_unchanged = true,
                _ => {}
            }
        }
    }

    fn end_wait(&mut self) {
        (self.awaited_since, self.revision) = (None, self.revision + 1);
    }
}
