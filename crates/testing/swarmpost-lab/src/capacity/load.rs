//! Load through real onions and real guard links, without a client's store, so that the nodes are the limit.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use rand::{RngExt, distr::weighted::WeightedIndex, seq::IndexedRandom};
use swarmpost_base::{MailboxId, MessageId, NodeId, Random, SigningKey, system_random};
use swarmpost_envelope::{Destination, Identity, Message, Stamp};
use swarmpost_link::{Dialer, GuardEvent, GuardLink};
use swarmpost_map::{Duty, Map, Pass};
use swarmpost_onion::{Hop, MiddleFailure, Path, ReadError, ReplyReader};
use swarmpost_wire::{
    link::{Breakage, Down, Hello, LinkId, StreamId},
    mail::{Fetch, Item, NotSaved, Op, Refusal, Reply, Request, Span},
};
use tokio::{
    sync::mpsc,
    time::{sleep_until, timeout},
};

use super::{
    bench::{Counts, MAILBOXES, Window, recipients},
    overdue::{Overdue, Trip},
    resets::{Layer, Tally},
};
use crate::link::UdpOnly;

/// A link carries this many streams at once.
pub const STREAMS_MAX: usize = 128;
/// A guard takes 1,000 onions a second from one link, so the load needs many.
pub const LINKS_MAX: usize = 128;
const OPEN_LOOP_RATE_PER_LINK: f64 = 100.0;
/// A busy middle names no wait. This one only keeps the load from spinning: it need not be a client's, and no check uses it.
const SPIN_PAUSE_MS: u32 = 50;
const AUDIT_LINKS: usize = 32;
const AUDIT_LIMIT: Duration = Duration::from_secs(60);

/// What all links share.
pub struct Target {
    map: Arc<Map>,
    pass: Pass,
    work: Work,
    mailboxes: Arc<[Mailbox]>,
    recipients: WeightedIndex<f64>,
    stopped: AtomicBool,
    pub tally: Tally,
    pub overdue: Arc<Overdue>,
}

/// What is asked for.
#[derive(Clone)]
pub enum Work {
    /// One message's items, which each send repeats under a new ID.
    Sends(Vec<Item>),
    EmptyPolls,
    /// One message at a time, drawn evenly from all that these sends have stored.
    Reads(Vec<Item>),
}

struct Mailbox {
    key: SigningKey,
    id: MailboxId,
    /// Sends that were acknowledged, and sends that were not certainly refused.
    acknowledged: AtomicU64,
    maybe_stored: AtomicU64,
}

/// How one link decides when to ask.
#[derive(Clone, Copy)]
pub enum Pace {
    InFlight(usize),
    /// Evenly spaced, whatever the answers.
    PerSecond(f64),
}

pub(super) enum Answer {
    Reply(Reply),
    /// Certainly not stored: try again after this many milliseconds.
    Busy(u32),
    /// A middle or a member reset it, as a replay filter's false alarm does. A worker would send it again.
    Lost,
    Failed(String),
}

pub(super) struct Link {
    target: Arc<Target>,
    link: GuardLink,
    events: mpsc::Receiver<(LinkId, GuardEvent)>,
    middles: Vec<Hop>,
    random: Random,
    streams_total: u64,
    open: HashMap<StreamId, (ReplyReader, Asked)>,
}

#[derive(Clone, Copy)]
pub(super) struct Asked {
    mailbox: usize,
    /// How far back from the end a read begins.
    newest: u64,
    pub due: Instant,
    /// When a guard or a member first said that it must wait.
    pub told_at: Option<Instant>,
    trip: Trip,
}

impl Work {
    /// What a real client would send for a message of `bytes`.
    pub fn sends_of(bytes: usize) -> Result<Self> {
        let sender = Identity::generate(&mut system_random());
        let message = Message { data: vec![0; bytes].into(), ..Message::default() };
        let to = Destination::Person(sender.address());
        Ok(Self::Sends(swarmpost_envelope::seal(
            &sender,
            &to,
            MessageId([0; 16]),
            Stamp::default(),
            &message,
        )?))
    }

    fn duty(&self) -> Duty {
        if matches!(self, Self::Sends(_)) { Duty::Send } else { Duty::Read }
    }

    pub fn items(&self) -> &[Item] {
        match self {
            Self::Sends(items) | Self::Reads(items) => items,
            Self::EmptyPolls => &[],
        }
    }

    fn is_done_by(&self, reply: &Reply, asked: &Asked, mailbox: &Mailbox) -> bool {
        match (self, reply) {
            (Self::Sends(items), Reply::Sent { saved, rest: None }) => usize::from(*saved) == items.len(),
            (Self::EmptyPolls, Reply::Page(page)) => page.end && page.next() == 0,
            (Self::Reads(items), Reply::Page(page)) => {
                let held = mailbox.acknowledged.load(Relaxed)..=mailbox.maybe_stored.load(Relaxed);
                held.contains(&(page.after + asked.newest))
                    && page.gone() == 0
                    && page.items.iter().map(|item| &item.body).eq(items.last().map(|head| &head.body))
            }
            _ => false,
        }
    }
}

impl Pace {
    /// How many links a whole load at this pace takes, and the pace of each.
    pub fn over_links(self) -> (usize, Self) {
        match self {
            Self::InFlight(most) => {
                let links = most.min(LINKS_MAX);
                (links, Self::InFlight(most.div_ceil(links)))
            }
            Self::PerSecond(rate) => {
                let links = (rate / OPEN_LOOP_RATE_PER_LINK).ceil();
                (links as usize, Self::PerSecond(rate / links))
            }
        }
    }
}

impl Target {
    pub fn new(map: Arc<Map>, pass: Pass, work: Work) -> Arc<Self> {
        let mut random = system_random();
        let mailbox = |_| {
            let key = SigningKey::generate(&mut random);
            Mailbox { id: MailboxId(key.public()), key, acknowledged: 0.into(), maybe_stored: 0.into() }
        };
        Arc::new(Self {
            map,
            pass,
            work,
            mailboxes: (0..MAILBOXES).map(mailbox).collect(),
            recipients: recipients(),
            overdue: Arc::default(),
            stopped: false.into(),
            tally: Tally::default(),
        })
    }

    /// Another load on the same mailboxes.
    pub fn again(&self, map: Arc<Map>, work: Work) -> Arc<Self> {
        let mailboxes = self.mailboxes.clone();
        let held =
            WeightedIndex::new(mailboxes.iter().map(|mailbox| mailbox.acknowledged.load(Relaxed) as f64));
        let recipients = held.ok().filter(|_| matches!(work, Work::Reads(_))).unwrap_or_else(recipients);
        Arc::new(Self {
            map,
            pass: self.pass,
            work,
            mailboxes,
            recipients,
            overdue: self.overdue.clone(),
            stopped: false.into(),
            tally: Tally::default(),
        })
    }

    /// Sends that were acknowledged, in every load on these mailboxes.
    pub fn acknowledged(&self) -> u64 {
        self.mailboxes.iter().map(|mailbox| mailbox.acknowledged.load(Relaxed)).sum()
    }

    /// Ends the load before its window does.
    pub fn stop(&self) {
        self.stopped.store(true, Relaxed);
    }

    /// Keeps link `number` busy until the window closes, and checks every answer.
    pub async fn load(self: Arc<Self>, number: usize, pace: Pace, window: Window) -> Result<Counts> {
        let (mut link, mut counts) = (Link::dial(self.clone(), self.work.duty(), number)?, Counts::default());
        let mut due = Instant::now() + Duration::from_secs_f64(link.random.random());
        let is_over = || window.is_over() || self.stopped.load(Relaxed);
        while !(is_over() && link.open.is_empty()) {
            let may_ask = !is_over() && !matches!(pace, Pace::InFlight(most) if link.open.len() >= most);
            if may_ask && due <= Instant::now() {
                let (asked, has_room) = (due, link.open.len() < STREAMS_MAX);
                *if has_room { &mut counts.offered } else { &mut counts.unsent } +=
                    u64::from(window.is_open());
                match pace {
                    Pace::InFlight(_) => link.ask_next(Instant::now())?,
                    Pace::PerSecond(rate) => {
                        due += Duration::from_secs_f64(1.0 / rate);
                        has_room.then(|| link.ask_next(asked)).transpose()?;
                        // A load that cannot keep up must still read its answers.
                        tokio::task::consume_budget().await;
                    }
                }
                if link.events.is_empty() {
                    continue;
                }
            }
            let (asked, answer) = tokio::select! {
                biased;
                answered = link.answer() => answered?,
                () = sleep_until(due.into()), if may_ask => continue,
                () = sleep_until(window.deadline()) => break,
            };
            if let Answer::Busy(wait_ms) = answer {
                counts.pushed_back += u64::from(window.is_open());
                if let Pace::InFlight(_) = pace {
                    due = Instant::now() + Duration::from_millis(wait_ms.into());
                }
            }
            if self.settle(&asked, answer, &mut counts) {
                counts.waits.extend(window.is_open().then(|| asked.due.elapsed().as_secs_f64()));
            }
        }
        for (_, asked) in link.open.values() {
            self.overdue.note_wait(asked.trip, None);
            counts.fail(|| "no answer came".into());
        }
        Ok(counts)
    }

    pub(super) fn duty(&self) -> Duty {
        self.work.duty()
    }

    /// Checks an answer and keeps count for the audit. Returns whether the request was served.
    pub(super) fn settle(&self, asked: &Asked, answer: Answer, counts: &mut Counts) -> bool {
        let (mailbox, stores) =
            (&self.mailboxes[asked.mailbox], u64::from(matches!(self.work, Work::Sends(_))));
        match answer {
            Answer::Reply(reply) if self.work.is_done_by(&reply, asked, mailbox) => {
                mailbox.acknowledged.fetch_add(stores, Relaxed);
                return true;
            }
            Answer::Reply(reply) => counts.fail(|| format!("{reply:?}")),
            Answer::Lost => counts.lost += 1,
            Answer::Failed(why) => counts.fail(|| why),
            Answer::Busy(_) => _ = mailbox.maybe_stored.fetch_sub(stores, Relaxed),
        }
        false
    }

    /// Compares each mailbox's count with its acknowledgments.
    pub async fn read_back(self: &Arc<Self>) -> Result<()> {
        let audit = try_join_all((0..AUDIT_LINKS).map(|link| self.audit_share(link)));
        timeout(AUDIT_LIMIT, audit).await.context("the mailboxes could not be read back in time")??;
        Ok(())
    }

    async fn audit_share(self: &Arc<Self>, number: usize) -> Result<()> {
        let mut link = Link::dial(self.clone(), Duty::Read, number)?;
        for (index, mailbox) in self.mailboxes.iter().enumerate().skip(number).step_by(AUDIT_LINKS) {
            let held = loop {
                link.ask(index, Op::Fetch(Fetch { limit: Some(1), ..Fetch::default() }), Instant::now())?;
                match link.answer().await?.1 {
                    Answer::Reply(Reply::Page(page)) => break page.next() + page.remaining,
                    Answer::Busy(wait_ms) => tokio::time::sleep(Duration::from_millis(wait_ms.into())).await,
                    Answer::Lost => {}
                    Answer::Reply(reply) => bail!("reading back failed: {reply:?}"),
                    Answer::Failed(why) => bail!("reading back failed: {why}"),
                }
            };
            let (least, most) = (mailbox.acknowledged.load(Relaxed), mailbox.maybe_stored.load(Relaxed));
            ensure!(
                (least..=most).contains(&held),
                "a mailbox holds {held} messages, after {least} acknowledged of {most} sent"
            );
        }
        Ok(())
    }
}

impl Link {
    pub fn dial(target: Arc<Target>, duty: Duty, number: usize) -> Result<Self> {
        let map = &target.map;
        let (_, relay) =
            map.relays_with(duty).cycle().nth(number).with_context(|| format!("the map has no {duty}"))?;
        let middles =
            map.relays_with(Duty::Middle).filter_map(|(middle, _)| Hop::from_map(map, middle)).collect();
        let (heard, events) = mpsc::channel(4 * STREAMS_MAX);
        let link = Dialer::new(Arc::new(UdpOnly::default())).dial(
            LinkId(0),
            relay.contact,
            Hello { pass: target.pass, duty, map_version: None, is_returning: false },
            heard,
        );
        Ok(Self {
            link,
            events,
            middles,
            random: system_random(),
            streams_total: 0,
            open: HashMap::new(),
            target,
        })
    }

    pub fn open_count(&self) -> usize {
        self.open.len()
    }

    /// When each open request fell due.
    pub fn open_since(&self) -> impl Iterator<Item = Instant> {
        self.open.values().map(|(_, asked)| asked.due)
    }

    pub fn ask_next(&mut self, due: Instant) -> Result<()> {
        let target = &self.target;
        let index = match target.work {
            Work::EmptyPolls => self.random.random_range(0..MAILBOXES),
            _ => self.random.sample(&target.recipients),
        };
        let mailbox = &target.mailboxes[index];
        let op = match &target.work {
            Work::Sends(items) => {
                let id = MessageId(self.random.random());
                mailbox.maybe_stored.fetch_add(1, Relaxed);
                Op::Send(items.iter().map(|item| Item { id, ..item.clone() }).collect())
            }
            Work::EmptyPolls => Op::Fetch(Fetch::default()),
            Work::Reads(_) => {
                // Counting back from the end reaches any message, with no need for a cursor's tag.
                let held = mailbox.acknowledged.load(Relaxed).clamp(1, u32::MAX.into()) as u32;
                let span = Span::Newest(self.random.random_range(1..=held));
                Op::Fetch(Fetch { limit: Some(1), span, ..Fetch::default() })
            }
        };
        self.ask(index, op, due)
    }

    fn ask(&mut self, index: usize, op: Op, due: Instant) -> Result<()> {
        let (map, mailbox) = (&self.target.map, &self.target.mailboxes[index]);
        let shard = map.shard_of(&mailbox.id);
        // As a client does: sends aim at the leader, and reads at any member. Reading back wants the leader's count.
        let member: Option<NodeId> = match self.target.work {
            Work::Sends(_) => Some(map.placement(shard).leader),
            _ => map.members(shard).choose(&mut self.random).copied(),
        };
        let member = member
            .and_then(|member| Hop::from_map(map, member))
            .context("the map has no key for a member")?;
        let path =
            Path { middle: *self.middles.choose(&mut self.random).context("the map has no middle")?, member };
        let newest =
            if let Op::Fetch(Fetch { span: Span::Newest(count), .. }) = op { count.into() } else { 0 };
        let owner = op.is_owner_only().then_some(&mailbox.key);
        let (onion, reader) = swarmpost_onion::seal(
            &Request { mailbox: mailbox.id, op },
            owner,
            &[path],
            false,
            &mut self.random,
        )?;
        self.streams_total += 1;
        self.target.tally.count_onion();
        let trip = Trip { middle: path.middle.node, member: member.node, sent: Instant::now() };
        self.link.open(StreamId(self.streams_total), onion);
        self.open.insert(
            StreamId(self.streams_total),
            (reader, Asked { mailbox: index, newest, due, told_at: None, trip }),
        );
        Ok(())
    }

    /// The next request to get its first answer.
    pub async fn answer(&mut self) -> Result<(Asked, Answer)> {
        loop {
            let (stream, down) = match self.events.recv().await.context("a link has ended")?.1 {
                GuardEvent::Down(stream, down) => (stream, down),
                GuardEvent::Closed(error) => return Err(error).context("a guard closed its link"),
                _ => continue,
            };
            let Some((reader, open)) = self.open.get_mut(&stream) else { continue };
            let asked = *open;
            open.told_at = asked.told_at.or(Some(Instant::now()));
            let reset = |layer| {
                self.target.tally.count_reset(layer);
                Answer::Lost
            };
            let mut got_past_relays = true;
            let answer = match down {
                // With one route, a guard says these only of an onion that must wait.
                Down::Spare | Down::Taken { .. } | Down::Delayed => continue,
                Down::Broken(Breakage::Busy { retry_after_ms }) => {
                    got_past_relays = false;
                    Answer::Busy(retry_after_ms)
                }
                Down::Broken(Breakage::Lost) => reset(Layer::Middle),
                Down::Broken(breakage) => Answer::Failed(format!("{breakage:?}")),
                Down::Reply { route, sealed, .. } => {
                    match reader.read(route, &sealed).map(|replies| replies.into_iter().next()) {
                        Ok(None) => continue,
                        Ok(Some(
                            Reply::Declined(Refusal::Busy { retry_after_ms })
                            | Reply::Sent {
                                rest: Some(NotSaved::Refused(Refusal::Busy { retry_after_ms })),
                                ..
                            },
                        )) => Answer::Busy(retry_after_ms),
                        Ok(Some(reply)) => Answer::Reply(reply),
                        Err(ReadError::Middle(MiddleFailure::Reset)) => reset(Layer::Member),
                        Err(ReadError::Middle(MiddleFailure::Busy)) => {
                            got_past_relays = false;
                            self.target.overdue.note_busy(asked.trip, Instant::now());
                            Answer::Busy(SPIN_PAUSE_MS)
                        }
                        Err(ReadError::Middle(MiddleFailure::MemberBusy)) => Answer::Busy(SPIN_PAUSE_MS),
                        Err(error) => Answer::Failed(error.to_string()),
                    }
                }
            };
            if got_past_relays {
                self.target.overdue.note_wait(asked.trip, Some(Instant::now()));
            }
            self.open.remove(&stream);
            return Ok((asked, answer));
        }
    }
}
