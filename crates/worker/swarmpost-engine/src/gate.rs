//! Reads the worker's list in time for the blocks that their other devices have made or lifted.
//!
//! No read is ever made because a blocked sender's mail has come: they could then make the device show itself.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::{MailboxId, Moment};
use swarmpost_mail::{Result, Tx};
use swarmpost_map::Duty;
use swarmpost_wire::mail::Reply;

use crate::network::Network;
use crate::reader::Reader;
use crate::requests::{News, Report};

/// How long the list's swarm may keep mail waiting, besides the time on the worker's own link.
const WAIT: Duration = Duration::from_secs(2);
/// What the guard sends before the list: the worker's newest mail.
const BYTES_AHEAD: u64 = 68 * 1024;
/// How often a device that stays connected reads the list.
const READ_GAPS: Range<Duration> = Duration::from_mins(10)..Duration::from_mins(20);

/// Holds a fetch's first pages, or a drop, until the list has come. The list and the pages are asked for together.
#[derive(Default)]
pub(crate) struct Gate {
    is_fetch_asked: bool,
    is_drop_asked: bool,
    has_fetched: bool,
    shut_until: Option<Moment>,
    held: Vec<(MailboxId, Report)>,
    next_read: Option<Moment>,
}

impl Gate {
    pub(crate) fn before_fetch(&mut self) {
        (self.is_fetch_asked, self.has_fetched) = (true, true);
    }

    pub(crate) fn before_drop(&mut self) {
        self.is_drop_asked = true;
    }

    pub(crate) fn is_shut(&self) -> bool {
        self.shut_until.is_some()
    }

    pub(crate) fn hold(&mut self, mailbox: MailboxId, report: Report) {
        self.held.push((mailbox, report));
    }

    pub(crate) fn held_pages(&self) -> impl Iterator<Item = (MailboxId, u64)> {
        self.held.iter().filter_map(|(mailbox, report)| match &report.news {
            News::Reply { reply: Reply::Page(page), .. } => Some((*mailbox, page.after)),
            _ => None,
        })
    }

    /// Forgets answers to requests that the network has given up.
    pub(crate) fn forget(&mut self) {
        self.held.clear();
    }

    /// A routine read that waited for something else to wake the device would often leave together with a send.
    pub(crate) fn timers(&self) -> impl Iterator<Item = Moment> {
        self.shut_until.into_iter().chain(self.next_read)
    }

    pub(crate) fn advance(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        reader: &mut Reader,
        now: Moment,
    ) -> Result<()> {
        if let Some(until) = self.shut_until
            && (now >= until || !tx.groups().is_list_in_doubt()?)
        {
            self.shut_until = None;
            for (mailbox, report) in std::mem::take(&mut self.held) {
                reader.hear(tx, network, now, mailbox, report)?;
            }
        }
        if self.has_fetched && tx.has_unblocked_mail() {
            reader.fetch(now);
        }
        if network.link().is_none() {
            return Ok(());
        }
        let [is_fetch, is_drop] = [&mut self.is_fetch_asked, &mut self.is_drop_asked].map(std::mem::take);
        if is_fetch && tx.has_other_devices()? || is_drop && tx.has_blocks()? {
            tx.groups().read_list_again()?;
            self.shut_until.get_or_insert(now + wait(network));
        }
        if now >= *self.next_read.get_or_insert(now + READ_GAPS.start) {
            let mut gap = READ_GAPS.start;
            if tx.has_other_devices()? || tx.has_blocks()? {
                tx.groups().read_list_again()?;
                gap = tx.random(|random| random.random_range(READ_GAPS));
            }
            self.next_read = Some(now + gap);
        }
        Ok(())
    }
}

fn wait(network: &Network) -> Duration {
    let rtt = network.report(Duty::Read).map(|link| link.rtt).unwrap_or_default();
    let ahead = network.rates().down.map_or(0, |rate| BYTES_AHEAD * 1000 / rate.max(1));
    WAIT + 2 * rtt + Duration::from_millis(ahead)
}
