//! Watches one client, and writes what it asked and was told into the history.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use data_encoding::HEXLOWER;
use rand::RngExt;
use swarmpost_base::{MailboxId, MessageId, Moment, NodeId, Random};
use swarmpost_client::{Event, PageSeen, Row, State};
use swarmpost_history::{
    Record,
    record::{self, FetchResult, SendResult},
};
use swarmpost_map::Duty;
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

use super::echoes::{Echo, Echoes};
use crate::{
    checker::{Fact, Feed},
    lock,
    run::Clock,
};

const PATH_SHARE: f64 = 0.01;
/// The first path through each of this many relays is always written, so that the checker sees each one's duty.
const FIRST_RELAYS: usize = 3;
/// A client that has made no progress for this long is stuck, and is no longer waited for.
pub const STALL_SECONDS: f64 = 120.0;

pub struct Witness {
    name: String,
    feed: Feed,
    clock: Clock,
    seen: Mutex<Seen>,
    progress: Notify,
}

struct Seen {
    /// Sends that have not been acknowledged. Each gets its line when it is, or when the run gives up on it.
    pending: HashMap<MessageId, Pending>,
    /// Acknowledged sends that the worker has not yet looked at.
    saved: Vec<(Row, Pending)>,
    /// The mailboxes that have been read to the end in this spell online.
    ended: HashSet<MailboxId>,
    guards: BTreeMap<Duty, NodeId>,
    /// The first relays of each duty that it has used.
    relays: BTreeMap<Duty, HashSet<NodeId>>,
    echoes: Echoes,
    drain_from: f64,
    last_progress: f64,
    random: Random,
}

pub struct Pending {
    pub id: MessageId,
    pub line: record::Send,
    /// Whether it was queued offline, and so falls due when its worker next comes online.
    pub deferred: bool,
    pub resend_after: Option<f64>,
}

impl Witness {
    pub fn new(name: String, feed: Feed, clock: Clock, random: Random) -> Self {
        let seen = Seen {
            pending: HashMap::new(),
            saved: Vec::new(),
            ended: HashSet::new(),
            guards: BTreeMap::new(),
            relays: Default::default(),
            echoes: Echoes::default(),
            drain_from: f64::INFINITY,
            last_progress: 0.0,
            random,
        };
        Self { name, feed, clock, seen: seen.into(), progress: Notify::new() }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Must come before the message is queued.
    pub fn expect(&self, pending: Pending) {
        lock(&self.seen).pending.insert(pending.id, pending);
    }

    /// Must come before a post is queued.
    pub fn expect_echo(&self, id: MessageId) {
        lock(&self.seen).echoes.expect(id);
    }

    /// Must come before the client reads.
    pub fn follow(&self, changes: watch::Receiver<()>) {
        lock(&self.seen).echoes.follow(changes);
    }

    pub fn came_online(&self, now: f64) {
        let mut seen = lock(&self.seen);
        seen.ended.clear();
        for pending in seen.pending.values_mut().filter(|pending| pending.deferred) {
            (pending.line.due, pending.line.start, pending.deferred) = (now, now, false);
        }
    }

    pub fn went_offline(&self) {
        lock(&self.seen).guards.clear();
    }

    /// Pages that are asked for from now on belong to the final drain.
    pub fn begin_drain(&self) {
        lock(&self.seen).drain_from = self.clock.now();
    }

    pub fn guards(&self) -> Vec<NodeId> {
        lock(&self.seen).guards.values().copied().collect()
    }

    pub fn unacknowledged(&self) -> usize {
        lock(&self.seen).pending.len()
    }

    pub fn mailboxes_ended(&self) -> usize {
        lock(&self.seen).ended.len()
    }

    pub fn take_saved(&self) -> Vec<(Row, Pending)> {
        std::mem::take(&mut lock(&self.seen).saved)
    }

    /// Resolves at the next acknowledgment, page or delivery, or at once if there has been one since it last did.
    pub async fn progress(&self) {
        self.progress.notified().await;
    }

    /// Waits for `work`, or until the client has made no progress for `seconds`.
    pub async fn unless_stuck<T>(&self, seconds: f64, work: impl Future<Output = T>) -> Option<T> {
        lock(&self.seen).last_progress = self.clock.now();
        let mut work = std::pin::pin!(work);
        loop {
            let left = lock(&self.seen).last_progress + seconds - self.clock.now();
            if let Ok(done) = timeout(Duration::try_from_secs_f64(left).ok()?, &mut work).await {
                return Some(done);
            }
        }
    }

    /// Waits until at most `most` sends are unacknowledged. Returns whether that came about.
    pub async fn wait_for_outbox(&self, most: usize) -> bool {
        let emptied = async {
            while self.unacknowledged() > most {
                self.progress().await;
            }
        };
        self.unless_stuck(STALL_SECONDS, emptied).await.is_some()
    }

    /// Writes the lines of sends that were never acknowledged, which fails the run.
    pub fn give_up_on_outbox(&self) {
        let pending = std::mem::take(&mut lock(&self.seen).pending);
        if !pending.is_empty() {
            self.feed.problem(format!("{} could not get {} messages saved", self.name, pending.len()));
        }
        for Pending { line, .. } in pending.into_values() {
            self.feed.record(&Record::Send(record::Send { end: self.clock.now(), ..line }));
        }
    }

    pub fn observe(self: &Arc<Self>, event: &Event) {
        // Times are read under the lock, so that they are in the order of the lines.
        let (mut seen, now, client) = (lock(&self.seen), self.clock.now(), self.name.clone());
        let record = match *event {
            Event::Shown { mailbox, id, .. } | Event::Legible { mailbox, id, .. } => {
                let line =
                    record::Show { client, mailbox: hex(&mailbox), id: HEXLOWER.encode(&id.0), end: now };
                if matches!(event, Event::Shown { .. }) { Record::Show(line) } else { Record::Legible(line) }
            }
            Event::Delivered { mailbox, id, digest, .. } => {
                for echo in seen.echoes.before(mailbox, id) {
                    self.feed.record(&self.delivery(echo, now));
                }
                self.delivery(Echo { mailbox, id, digest }, now)
            }
            Event::Outcome { row, id, ref state, attempts, .. } => {
                let Some(Pending { line, .. }) = seen.pending.get_mut(&id) else { return };
                (line.attempts, line.end) = (attempts, now);
                line.result = match state {
                    State::Saved => SendResult::Acked,
                    State::Refused(_) => SendResult::Refused,
                    _ => SendResult::Unknown,
                };
                if line.result != SendResult::Acked {
                    return;
                }
                let record = Record::Send(line.clone());
                let saved = seen.pending.remove(&id).map(|pending| (row, pending));
                seen.saved.extend(saved);
                record
            }
            Event::Page(ref page) => {
                if let Some(end_of_step) = seen.echoes.pass(page) {
                    let witness = self.clone();
                    tokio::spawn(async move {
                        end_of_step.await;
                        let seen = &mut lock(&witness.seen);
                        // Otherwise a later page has come, and has a task of its own.
                        if !seen.echoes.is_in_mid_step() {
                            witness.write_echoes(seen);
                        }
                    });
                }
                seen.ended.extend(page.end.then_some(page.mailbox));
                Record::Fetch(self.page_line(page, now, seen.drain_from))
            }
            Event::FetchFailed { mailbox, cursor, started, ref cause } => {
                let line = self.fetch_line(&mailbox, cursor, self.time_of(started), now, seen.drain_from);
                return self.feed.record(&Record::Fetch(record::Fetch {
                    result: FetchResult::Failed,
                    cause: Some(cause.clone()),
                    next: line.cursor.clone(),
                    more: true,
                    ..line
                }));
            }
            Event::Path { mailbox, duty, hops, started } => {
                seen.guards.insert(duty, hops[0]);
                let mut is_written = seen.random.random_bool(PATH_SHARE);
                for (duty, relay) in [duty, Duty::Middle].into_iter().zip(hops) {
                    let used = seen.relays.entry(duty).or_default();
                    is_written |= used.len() < FIRST_RELAYS && used.insert(relay);
                }
                if is_written {
                    self.feed.tell(Fact::Path { client, mailbox, duty, hops, start: self.time_of(started) });
                }
                return;
            }
            Event::Trouble(ref text) => return self.feed.problem(format!("{client}'s store failed: {text}")),
            _ => return,
        };
        self.feed.record(&record);
        // An empty page is no progress, or polls would keep a stuck client waited for.
        if !matches!(&record, Record::Fetch(page) if page.messages.is_empty()) {
            seen.last_progress = now;
        }
        self.progress.notify_one();
    }

    /// Writes the deliveries of the client's own posts that its cursors have passed. The client must be between steps.
    pub fn deliver_echoes(&self) {
        self.write_echoes(&mut lock(&self.seen));
    }

    fn write_echoes(&self, seen: &mut Seen) {
        let (echoes, now) = (seen.echoes.rest(), self.clock.now());
        echoes.into_iter().for_each(|echo| self.feed.record(&self.delivery(echo, now)));
    }

    fn delivery(&self, Echo { mailbox, id, digest }: Echo, end: f64) -> Record {
        let (client, mailbox, id) = (self.name.clone(), hex(&mailbox), HEXLOWER.encode(&id.0));
        Record::Deliver(record::Deliver { client, mailbox, id, digest: short(&digest), end })
    }

    fn time_of(&self, moment: Moment) -> f64 {
        self.clock.read(swarmpost_client::instant_of(moment).into())
    }

    fn page_line(&self, page: &PageSeen, now: f64, drain_from: f64) -> record::Fetch {
        let message = |(id, digest): &(MessageId, Option<[u8; 32]>)| record::Message {
            id: HEXLOWER.encode(&id.0),
            digest: digest.as_ref().map_or("unreadable".into(), short),
        };
        let line = self.fetch_line(&page.mailbox, page.cursor, self.time_of(page.started), now, drain_from);
        record::Fetch {
            next: cursor_text(page.next),
            start: if page.pushed { now } else { line.start },
            more: !page.end,
            expired: page.expired,
            messages: page.messages.iter().map(message).collect(),
            push: page.pushed,
            ..line
        }
    }

    fn fetch_line(
        &self,
        mailbox: &MailboxId,
        cursor: u64,
        start: f64,
        end: f64,
        drain_from: f64,
    ) -> record::Fetch {
        let (client, mailbox, cursor) = (self.name.clone(), hex(mailbox), cursor_text(cursor));
        record::Fetch {
            client,
            mailbox,
            cursor,
            start,
            end,
            last_drain: start >= drain_from,
            ..Default::default()
        }
    }
}

pub fn hex(mailbox: &MailboxId) -> String {
    HEXLOWER.encode(mailbox.as_bytes())
}

/// Enough of a hash to tell bodies apart.
pub fn short(digest: &[u8; 32]) -> String {
    HEXLOWER.encode(&digest[..8])
}

fn cursor_text(number: u64) -> Option<String> {
    (number > 0).then(|| number.to_string())
}
