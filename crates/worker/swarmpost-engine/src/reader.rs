//! Follows the main lane of each mailbox: says which are read, and when. [`Reading`] reads one.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::{MailboxId, Moment};
use swarmpost_mail::social::GROUPS_MAX;
use swarmpost_mail::{Error, Result, Tx};
use swarmpost_wire::mail::Span;

use crate::Receive;
use crate::cuts::Cuts;
use crate::dropper::Lookout;
use crate::exchange::Exchange;
use crate::herald::Herald;
use crate::network::Network;
use crate::reading::Reading;
use crate::requests::Report;
use crate::retry::Retry;
use crate::timing::{COPIES_FROM, TRY_GAP_MAX};

/// Every group that a worker may be in has a subscription. Only a program can read more mailboxes, and those are polled.
const SUBSCRIPTIONS_MAX: usize = GROUPS_MAX + 6;
/// How many of the worker's own messages go before all else: 50, and a few that may have come since it woke.
const NEWEST_OWN: u16 = 53;
/// What they usually come to.
const NEWEST_OWN_BYTES: u32 = 20 * 1024;
/// Live mail waits for what follows them. The least is in case more have come.
const BEHIND_OWN_BYTES: RangeInclusive<u32> = 3 * 1024..=48 * 1024;
/// A group's live mail may wait for this much, and a shorter backlog is not worth a request of its own.
const BEHIND_POSTS_BYTES_MIN: u32 = 12 * 1024;

/// So many groups' newest posts keep a link busy while a backlog is asked for.
const GROUPS_THAT_FILL: usize = 8;
/// Below this many bytes a second, twenty requests fill the way up for seconds.
const THIN_RATE: u64 = 27_500;
/// Behind more requests, a download's acknowledgments wait so long that it stalls.
const GROUPS_A_ROUND_TRIP: u32 = 3;
/// Likewise, each has so much of the way up, and fills under half of that.
const UP_BYTES_A_GROUP: u64 = 1800;

pub(crate) struct Reader {
    /// Whether the store's list of mailboxes may have changed.
    pub stale: bool,
    /// Whether the device has been restored, and waits to hear whom the worker knows.
    pub awaits_list: bool,
    pub herald: Herald,
    receive: Receive,
    readings: BTreeMap<MailboxId, Reading>,
    lookout: Lookout,
    cuts: Cuts,
    /// When all mailboxes were last asked for, until the first of them have been loaded.
    fetch_at_load: Option<Moment>,
    /// From 0 to 1. All mailboxes share it, so that their polls wake the radio once.
    poll_phase: Option<f64>,
    group_asked_at: Moment,
}

impl Reader {
    pub(crate) fn new() -> Self {
        Self {
            stale: true,
            awaits_list: false,
            herald: Herald::default(),
            receive: Receive::Manual,
            readings: BTreeMap::new(),
            lookout: Lookout::default(),
            cuts: Cuts::default(),
            fetch_at_load: None,
            poll_phase: None,
            group_asked_at: Moment::default(),
        }
    }

    pub(crate) fn set_receive(&mut self, network: &mut Network, receive: Receive) {
        network.set_following(receive == Receive::Push);
        if std::mem::replace(&mut self.receive, receive) != receive {
            self.readings.values_mut().for_each(|reading| reading.unsubscribe(network));
        }
    }

    /// A follower's reads need no asking for, but the book does.
    pub(crate) fn hurry(&mut self) {
        if self.receive == Receive::Push && !self.herald.is_awaited() {
            self.herald.await_answer(Moment::default());
        }
    }

    pub(crate) fn fetch(&mut self, now: Moment) {
        self.lookout.request();
        self.herald.await_answer(now);
        self.fetch_at_load = self.readings.is_empty().then_some(now);
        self.readings.values_mut().for_each(|reading| reading.fetch(now));
    }

    pub(crate) fn is_fetched(&self) -> Result<bool> {
        let wanted = || self.readings.values().filter(|reading| reading.is_wanted());
        if self.stale || !self.lookout.is_done() || wanted().any(|reading| reading.stuck.is_none()) {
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
            is_fresh &= reading.freshen(network, now);
        }
        is_fresh
    }

    /// The same for one mailbox.
    pub(crate) fn freshen_one(&mut self, network: &Network, now: Moment, mailbox: &MailboxId) -> bool {
        let reading = self.readings.get_mut(mailbox).filter(|reading| reading.stuck.is_none());
        reading.is_none_or(|reading| reading.freshen(network, now)) && !self.stale
    }

    /// Has one mailbox read to its end from now.
    pub(crate) fn want(&mut self, now: Moment, mailbox: &MailboxId) {
        self.readings.get_mut(mailbox).into_iter().for_each(|reading| reading.want(now));
    }

    /// Whether that is still under way.
    pub(crate) fn is_unread(&self, mailbox: &MailboxId) -> bool {
        self.readings.get(mailbox).is_some_and(|reading| reading.is_wanted() && reading.stuck.is_none())
    }

    /// Whether any mailbox is being read to its end. One whose reads are failing holds nothing up.
    pub(crate) fn is_mail_coming(&self) -> bool {
        self.readings.values().any(Reading::is_under_way)
    }

    /// Starts afresh from the store, which may be behind what has been heard.
    pub(crate) fn forget(&mut self, now: Moment) {
        self.stale = true;
        self.readings.values_mut().for_each(|reading| reading.forget(now));
        self.lookout.exchanges.values_mut().for_each(Exchange::forget);
    }

    pub(crate) fn retries(&mut self) -> impl Iterator<Item = &mut Retry> {
        let looks = self.lookout.exchanges.values_mut().map(|exchange| &mut exchange.retry);
        self.readings.values_mut().flat_map(Reading::retries).chain(looks)
    }

    pub(crate) fn timers<'a>(&'a self, network: &'a Network) -> impl Iterator<Item = Moment> + 'a {
        let groups_at = self.readings.values().try_fold(Moment::default(), |at, reading| {
            Some(at.max(groups_at(network, self.receive, reading, self.group_asked_at)?))
        });
        let readings = self.readings.values().filter(|_| network.link().is_some() && !self.awaits_list);
        let looks = self
            .lookout
            .exchanges
            .values()
            .filter(|_| network.link().is_some() && !self.awaits_list && !self.is_mail_coming());
        let reads = readings.flat_map(move |reading| {
            reading
                .due_at(network, self.mode(reading), self.poll_phase.unwrap_or_default(), &self.cuts)
                .and_then(|at| if reading.shared { Some(at.max(groups_at?)) } else { Some(at) })
                .into_iter()
                .chain(reading.backlog_due_at())
        });
        reads.chain(looks.filter_map(Exchange::due_at))
    }

    fn mode(&self, reading: &Reading) -> Receive {
        if self.receive == Receive::Push && reading.overflows {
            Receive::Poll(TRY_GAP_MAX)
        } else {
            self.receive
        }
    }

    /// Makes the requests that are due.
    pub(crate) fn advance(&mut self, tx: &Tx, network: &mut Network, now: Moment) -> Result<()> {
        self.awaits_list = (self.stale || self.awaits_list) && tx.groups().awaits_list()?;
        if std::mem::take(&mut self.stale) {
            self.reload(tx, network, now)?;
        }
        self.cuts.advance(network, now);
        self.herald.advance(tx, network, &mut self.readings)?;
        // What has just been heard may end a reading, and the next run then knows.
        if network.link().is_none() || self.awaits_list || tx.incoming().has_changed() {
            return Ok(());
        }
        let modes: Vec<_> = self.readings.values().map(|reading| self.mode(reading)).collect();
        if self.poll_phase.is_none() && modes.iter().any(|mode| matches!(mode, Receive::Poll(_))) {
            self.poll_phase = Some(tx.random(|random| random.random()));
        }
        let poll_phase = self.poll_phase.unwrap_or_default();
        let mut readings: Vec<_> = self.readings.values_mut().zip(modes).collect();
        // The guard serves older streams first.
        let own = tx.identity().mailbox();
        readings.sort_by_key(|(reading, _)| (reading.mailbox != own, reading.overflows, reading.shared));
        let has_groups = readings.len() > GROUPS_THAT_FILL;
        for place in 0..readings.len() {
            let (earlier, [(reading, mode), ..]) = readings.split_at_mut(place) else { break };
            let lets_go = |(other, _): &(&mut Reading, _)| {
                groups_at(network, self.receive, other, self.group_asked_at).is_some_and(|at| at <= now)
            };
            if reading.due_at(network, *mode, poll_phase, &self.cuts).is_some_and(|at| at <= now)
                && (!reading.shared || earlier.iter().all(lets_go))
            {
                let newest = match reading.shared {
                    true => newest_posts(network, has_groups || *mode == Receive::Push),
                    false => newest_own(network, has_groups),
                };
                reading.ask(tx, network, now, *mode == Receive::Push, newest, &self.cuts)?;
                if reading.shared {
                    self.group_asked_at = now;
                } else if !is_thin(network) && reading.backlog_due_at().is_some_and(|at| at <= now) {
                    // After a failover, this keeps the way down busy while the groups' requests go up. On a thin link
                    // its acknowledgments would hold those up, and with them live posts.
                    reading.ask_for_backlog(tx, network, now)?;
                }
            }
        }
        for (reading, _) in readings {
            if reading.backlog_due_at().is_some_and(|at| at <= now) {
                reading.ask_for_backlog(tx, network, now)?;
            }
        }
        if self.is_mail_coming() {
            return Ok(());
        }
        self.lookout.advance(tx, network, now, self.receive != Receive::Manual)
    }

    fn reload(&mut self, tx: &Tx, network: &mut Network, now: Moment) -> Result<()> {
        tx.incoming().open_kept()?;
        tx.incoming().deliver_stranded()?;
        let mut old = std::mem::take(&mut self.readings);
        // A mailbox that is joined during a fetch is part of that fetch.
        let wanted_since = if old.is_empty() { self.fetch_at_load } else { Some(now) };
        let (own, mut mailboxes) = (tx.identity().mailbox(), tx.incoming().mailboxes()?);
        network.set_many_groups(mailboxes.len() > GROUPS_THAT_FILL);
        mailboxes.sort_by_key(|stored| (stored.mailbox != own, !stored.shared, stored.mailbox));
        for (place, stored) in mailboxes.into_iter().enumerate() {
            let mut reading =
                old.remove(&stored.mailbox).unwrap_or_else(|| Reading::new(&stored, wanted_since));
            reading.restart_if_outdated(network, now, &stored);
            reading.overflows = place >= SUBSCRIPTIONS_MAX;
            if reading.overflows {
                reading.unsubscribe(network);
            }
            self.readings.insert(stored.mailbox, reading);
        }
        old.values_mut().for_each(|reading| reading.close(network));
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
        if self.lookout.awaits(&mailbox, &report) {
            return self.lookout.hear(tx, network, now, mailbox, report);
        }
        self.herald.hear(mailbox, &report);
        self.readings.get_mut(&mailbox).map_or(Ok(()), |reading| reading.hear(tx, network, now, report))
    }
}

/// On a thin link, groups wait until the worker's own newest mail is nearly in, and then go one by one beside its backlog.
/// A follower's live posts cannot wait. This is when `reading` lets the next go, if it does.
fn groups_at(network: &Network, receive: Receive, reading: &Reading, last_at: Moment) -> Option<Moment> {
    let link = network.read_link()?;
    let sending =
        Duration::from_millis(network.rates().up.map_or(0, |rate| UP_BYTES_A_GROUP * 1000 / rate.max(1)));
    let gap = sending.clamp(link.least_rtt / GROUPS_A_ROUND_TRIP, link.least_rtt / 2);
    match () {
        () if receive == Receive::Push || reading.shared || !is_thin(network) => Some(Moment::default()),
        () if reading.awaits_newest(network) => None,
        // A link that has slowed, or a guard that has hung, is given no more until it has taken some.
        () if reading.is_filling_gap() => {
            (network.unsent_reads() < GROUPS_A_ROUND_TRIP as usize).then(|| last_at + gap)
        }
        () => Some(Moment::default()),
    }
}

fn is_thin(network: &Network) -> bool {
    // A handshake cannot time a fast link, nor one over TCP.
    let is_distant = network.read_link().is_some_and(|link| link.least_rtt >= COPIES_FROM);
    network.rates().down.map_or(is_distant, |rate| rate < THIN_RATE)
}

/// A second of the link, which keeps it busy while the backlog is asked for.
fn behind_bytes(network: &Network) -> u32 {
    let bytes = network.rates().down.map_or(u32::MAX, |rate| rate.try_into().unwrap_or(u32::MAX));
    bytes.saturating_sub(NEWEST_OWN_BYTES).clamp(*BEHIND_OWN_BYTES.start(), *BEHIND_OWN_BYTES.end())
}

fn newest_own(network: &Network, has_groups: bool) -> Span {
    Span::Latest {
        count: NEWEST_OWN,
        behind_bytes: if has_groups { *BEHIND_OWN_BYTES.start() } else { behind_bytes(network) },
    }
}

/// A gap costs two more requests in a row. So more is asked for at once, unless that `could_delay` live posts or many groups.
fn newest_posts(network: &Network, could_delay: bool) -> Span {
    let more = if could_delay { 0 } else { behind_bytes(network) };
    Span::Latest { count: 1, behind_bytes: BEHIND_POSTS_BYTES_MIN.max(more) }
}
