//! Follows the main lane of each mailbox. One request carries a whole backlog, and with push all that comes after it.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::{MailboxId, Moment};
use swarmpost_mail::{Error, Event, Followed, PageSeen, Result, Tx};
use swarmpost_wire::link::LinkId;
use swarmpost_wire::mail::{Cursor, Fetch, Op, Page, Refusal, Reply, Request};
use swarmpost_wire::record::{Known, RecordPage};

use crate::Receive;
use crate::exchange::{Exchange, Heard};
use crate::network::{Ask, Network};
use crate::paths::Aim;
use crate::requests::{Class, Owner, Report};
use crate::retry::{Failure, Retry, is_final};

/// Each hop watches the next, but a subscription is still opened again after this much silence, in case one has only dropped it.
const RESUBSCRIBE_AFTER: Duration = Duration::from_mins(30);
/// Mailboxes past this many are polled even with push, which leaves streams on the link for everything else.
const SUBSCRIPTIONS_MAX: usize = 48;
const OVERFLOW_POLL_INTERVAL: Duration = Duration::from_secs(60);
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(10);

pub(crate) struct Reader {
    /// Whether the store's list of mailboxes may have changed.
    pub stale: bool,
    receive: Receive,
    readings: BTreeMap<MailboxId, Reading>,
    /// When all mailboxes were last asked for, until the first of them have been loaded.
    fetch_at_load: Option<Moment>,
}

struct Reading {
    mailbox: MailboxId,
    /// Whether others read it too.
    shared: bool,
    exchange: Exchange,
    /// Present while the exchange is open.
    open: Option<Open>,
    /// It is to be read to its end by a request made at this moment or later.
    wanted_since: Option<Moment>,
    /// The link on which it was last read to its end, and when that request was made.
    finished: Option<(LinkId, Moment)>,
    /// A refusal that trying again will not cure.
    stuck: Option<Refusal>,
}

struct Open {
    started: Moment,
    follow: bool,
    /// Where the next page must start.
    cursor: Cursor,
    /// When the last page came, once the stream has reached the end.
    resting_since: Option<Moment>,
    /// The group's record that it named, and the pages so far of another that has come in place of mail.
    record: Option<Known>,
    pages: Vec<RecordPage>,
}

impl Reader {
    pub(crate) fn new() -> Self {
        Self { stale: true, receive: Receive::Manual, readings: BTreeMap::new(), fetch_at_load: None }
    }

    pub(crate) fn set_receive(&mut self, network: &mut Network, receive: Receive) {
        if std::mem::replace(&mut self.receive, receive) != receive {
            for reading in self.readings.values_mut() {
                if reading.open.take_if(|open| open.follow).is_some() {
                    reading.exchange.close(network);
                }
            }
        }
    }

    pub(crate) fn fetch(&mut self, now: Moment) {
        self.fetch_at_load = self.readings.is_empty().then_some(now);
        for reading in self.readings.values_mut() {
            (reading.wanted_since, reading.exchange.retry, reading.stuck) =
                (Some(now), Retry::default(), None);
        }
    }

    pub(crate) fn is_fetched(&self) -> Result<bool> {
        let wanted = || self.readings.values().filter(|reading| reading.wanted_since.is_some());
        if self.stale || wanted().any(|reading| reading.stuck.is_none()) {
            return Ok(false);
        }
        wanted()
            .find_map(|reading| reading.stuck.clone())
            .map_or(Ok(true), |refusal| Err(Error::Declined(refusal)))
    }

    /// Whether every mailbox has been read as far as it can be on the present link. If not, it soon will be.
    pub(crate) fn freshen(&mut self, network: &Network, now: Moment) -> bool {
        let mut is_fresh = !self.stale;
        for reading in self.readings.values_mut().filter(|reading| reading.stuck.is_none()) {
            if reading.finished_at(network).is_none() {
                is_fresh = false;
                reading.wanted_since = reading.wanted_since.or(reading.open.is_none().then_some(now));
            }
        }
        is_fresh
    }

    /// Starts afresh from the store, which may be behind what has been heard.
    pub(crate) fn forget(&mut self, now: Moment) {
        self.stale = true;
        for reading in self.readings.values_mut() {
            reading.exchange.forget();
            (reading.open, reading.finished) = (None, None);
            reading.wanted_since.get_or_insert(now);
        }
    }

    pub(crate) fn retries(&mut self) -> impl Iterator<Item = &mut Retry> {
        self.readings.values_mut().map(|reading| &mut reading.exchange.retry)
    }

    pub(crate) fn timers<'a>(&'a self, network: &'a Network) -> impl Iterator<Item = Moment> + 'a {
        let readings = self.readings.values().enumerate().filter(|_| network.link().is_some());
        readings.filter_map(|(place, reading)| reading.due_at(network, self.mode(place, reading)))
    }

    fn mode(&self, place: usize, reading: &Reading) -> Receive {
        let overflows = place >= SUBSCRIPTIONS_MAX && reading.shared;
        if self.receive == Receive::Push && overflows {
            Receive::Poll(OVERFLOW_POLL_INTERVAL)
        } else {
            self.receive
        }
    }

    pub(crate) fn advance(&mut self, tx: &Tx, network: &mut Network, now: Moment) -> Result<()> {
        if std::mem::take(&mut self.stale) {
            self.reload(tx, network, now)?;
        }
        // What has just been heard may end a reading, and the next run then knows.
        if network.link().is_none() || tx.incoming().has_changed() {
            return Ok(());
        }
        let modes: Vec<_> =
            self.readings.values().enumerate().map(|(place, reading)| self.mode(place, reading)).collect();
        for (reading, mode) in self.readings.values_mut().zip(modes) {
            if reading.due_at(network, mode).is_some_and(|at| at <= now) {
                reading.ask(tx, network, now, mode == Receive::Push)?;
            }
        }
        Ok(())
    }

    fn reload(&mut self, tx: &Tx, network: &mut Network, now: Moment) -> Result<()> {
        tx.incoming().open_kept()?;
        let mailboxes = tx.incoming().mailboxes()?;
        let mut old = std::mem::take(&mut self.readings);
        // A mailbox that is joined during a fetch is part of that fetch.
        let wanted_since = if old.is_empty() { self.fetch_at_load } else { Some(now) };
        for stored in mailboxes {
            let name = stored.mailbox;
            let new = || Reading {
                mailbox: name,

                shared: stored.shared,
                exchange: Exchange::default(),
                open: None,
                wanted_since,
                finished: None,
                stuck: None,
            };
            let mut reading = old.remove(&name).unwrap_or_else(new);
            let is_outdated =
                |open: &mut Open| open.cursor.number > stored.cursor.number || open.record != stored.record;
            if reading.open.take_if(is_outdated).is_some() {
                reading.exchange.close(network);
                reading.wanted_since.get_or_insert(now);
            }
            self.readings.insert(name, reading);
        }
        old.values_mut().for_each(|reading| reading.exchange.close(network));
        Ok(())
    }

    pub(crate) fn hear(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        mailbox: MailboxId,
        report: Report,
    ) -> Result<()> {
        let Some(reading) = self.readings.get_mut(&mailbox) else { return Ok(()) };
        let Some(mut open) = reading.open.take_if(|_| reading.exchange.awaits(&report)) else {
            return Ok(());
        };
        let mut taken = None;
        let failure = reading.exchange.hear(network, now, report, |reply| {
            let page = match reply {
                Reply::Page(page) => page,
                Reply::Record(page) => return open.take_record(tx, &mailbox, *page),
                _ => return Ok(Heard::Wrong),
            };
            let joins = page.after == open.cursor.number;
            let Some(digests) =
                joins.then(|| tx.incoming().take_page(&mailbox, &page)).transpose()?.flatten()
            else {
                return Ok(Heard::Wrong);
            };
            let heard = if page.end && !open.follow { Heard::Last } else { Heard::More };
            taken = Some((page, digests));
            Ok(heard)
        })?;
        match (taken, failure) {
            (Some((page, digests)), _) => {
                network.emit(Event::Page(open.seen(mailbox, &page, digests)));
                reading.continue_after(network, now, Open { cursor: page.cursor(), ..open }, page.end);
            }
            (None, Some(failure)) => reading.fail(tx, network, now, &open, failure)?,
            (None, None) if reading.exchange.is_open() => reading.open = Some(open),
            // It is asked again with the new record.
            (None, None) => drop(reading.wanted_since.get_or_insert(now)),
        }
        Ok(())
    }
}

impl Open {
    fn take_record(&mut self, tx: &Tx, mailbox: &MailboxId, page: RecordPage) -> Result<Heard> {
        let (Some(known), end) = (self.record, page.end) else { return Ok(Heard::Wrong) };
        self.pages.push(page);
        if !end {
            return Ok(Heard::More);
        }
        tx.groups().take_record_for(mailbox, known, std::mem::take(&mut self.pages)).map(|()| Heard::Last)
    }

    fn seen(&self, mailbox: MailboxId, page: &Page, digests: Vec<Option<[u8; 32]>>) -> PageSeen {
        PageSeen {
            mailbox,
            cursor: page.after,
            next: page.next(),
            expired: page.gone(),
            end: page.end,
            pushed: self.resting_since.is_some(),
            started: self.started,
            messages: page.items.iter().map(|item| item.id).zip(digests).collect(),
        }
    }
}

impl Reading {
    fn finished_at(&self, network: &Network) -> Option<Moment> {
        self.finished.filter(|(link, _)| Some(*link) == network.link()).map(|(_, at)| at)
    }

    /// When the next request should be made.
    fn due_at(&self, network: &Network, mode: Receive) -> Option<Moment> {
        if let Some(open) = &self.open {
            let resting_since = open.resting_since?;

            return Some(self.wanted_since.unwrap_or(resting_since + RESUBSCRIBE_AFTER));
        }
        let at = match (mode, self.finished_at(network)) {
            (Receive::Poll(interval), Some(last)) if self.wanted_since.is_none() => {
                Some(last + interval.max(POLL_INTERVAL_MIN))
            }
            (Receive::Manual, _) => self.wanted_since,
            _ => Some(Moment::default()),
        };
        Some(at?.max(self.exchange.retry.due_at()))
    }

    fn ask(&mut self, tx: &Tx, network: &mut Network, now: Moment, follow: bool) -> Result<()> {
        let mailbox = self.mailbox;
        let Some(Followed { key, record, cursor, .. }) = tx.incoming().mailbox(&mailbox)? else {
            return Ok(());
        };
        let op = Op::Fetch(Fetch { cursor, follow, record, ..Fetch::default() });
        let routine = self.wanted_since.is_none() && self.finished_at(network).is_some();
        let ask = Ask {
            owner: Owner::Reader(mailbox),
            request: Request { mailbox, op },
            key: Some(&key),
            class: Class::Mail,
            bulk: false,
            aim: if self.shared { Aim::Any } else { Aim::Leader },
            spare: !routine,
        };
        self.exchange.ask(network, now, ask);
        self.open = self.exchange.is_open().then_some(Open {
            started: now,
            follow,
            cursor,
            resting_since: None,
            record,
            pages: Vec::new(),
        });
        Ok(())
    }

    fn continue_after(&mut self, network: &mut Network, now: Moment, mut open: Open, end: bool) {
        self.stuck = None;
        if end {
            self.wanted_since.take_if(|since| *since <= open.started);
            self.finished = network.link().map(|link| (link, open.started));
        }
        if end || open.resting_since.is_some() {
            open.resting_since = Some(now);
            self.exchange.rest(network);
        }
        self.open = self.exchange.is_open().then_some(open);
    }

    fn fail(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        open: &Open,
        failure: Failure,
    ) -> Result<()> {
        // A subscription that ends after it has caught up was no failed fetch.
        if open.resting_since.is_none() {
            let (mailbox, cursor, started) = (self.mailbox, open.cursor.number, open.started);
            network.emit(Event::FetchFailed { mailbox, cursor, started, cause: failure.to_string() });
        }
        match failure {
            // The start is in every history.
            Failure::Declined(Refusal::Diverged) if open.cursor.number > 0 => {
                tx.incoming().diverged(&self.mailbox, open.cursor)?;
                self.wanted_since.get_or_insert(now);
                self.exchange.retry = Retry::default();
            }
            Failure::Declined(refusal) if is_final(&refusal) => self.stuck = Some(refusal),
            _ => {}
        }
        Ok(())
    }
}
