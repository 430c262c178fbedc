//! Load through real onions and real guard links, without a client's store, so that the nodes are the limit.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rand::{RngExt, distr::weighted::WeightedIndex, seq::IndexedRandom};
use swarmpost_base::{MailboxId, MessageId, NodeId, Random, SigningKey, system_random};
use swarmpost_map::{Map, Pass};
use swarmpost_net::{Dialer, GuardEvent, GuardLink};
use swarmpost_onion::{Hop, Path, ReadError, ReplyReader};
use swarmpost_wire::{
    link::{Breakage, Down, Hello, LinkId, StreamId},
    mail::{Cursor, Fetch, Item, Lane, NotSaved, Op, Refusal, Reply, Request},
};
use tokio::{sync::mpsc, time::sleep_until};

use super::bench::{Counts, MAILBOXES, Window, recipients};

/// A link carries this many streams at once.
pub const STREAMS_MAX: usize = 128;

/// What all links share.
pub struct Target {
    map: Arc<Map>,
    pass: Pass,
    /// One message's items, which each send repeats under a new ID. With none, the load is empty polls.
    items: Vec<Item>,
    mailboxes: Vec<Mailbox>,
    recipients: WeightedIndex<f64>,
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

enum Answer {
    Reply(Reply),
    /// Certainly not stored: try again after this many milliseconds.
    Busy(u32),
    /// A relay or a member dropped it. A worker would send it again.
    Lost,
    Failed(String),
}

struct Link {
    target: Arc<Target>,
    link: GuardLink,
    events: mpsc::Receiver<(LinkId, GuardEvent)>,
    middles: Vec<Hop>,
    random: Random,
    streams_total: u64,
    /// Each with its mailbox and when it was due.
    open: HashMap<StreamId, (ReplyReader, usize, Instant)>,
}

impl Target {
    pub fn new(map: Arc<Map>, pass: Pass, items: Vec<Item>) -> Arc<Self> {
        let mut random = system_random();
        let mailbox = |_| {
            let key = SigningKey::generate(&mut random);
            Mailbox { id: MailboxId(key.public()), key, acknowledged: 0.into(), maybe_stored: 0.into() }
        };
        Arc::new(Self {
            map,
            pass,
            items,
            mailboxes: (0..MAILBOXES).map(mailbox).collect(),
            recipients: recipients(),
        })
    }

    /// Keeps link `number` busy until the window closes, and checks every answer.
    pub async fn load(self: Arc<Self>, number: usize, pace: Pace, window: Window) -> Result<Counts> {
        let (mut link, mut counts) = (Link::dial(self.clone(), number)?, Counts::default());
        let mut due = Instant::now() + Duration::from_secs_f64(link.random.random());
        while !(window.is_over() && link.open.is_empty()) {
            let may_ask =
                !window.is_over() && !matches!(pace, Pace::InFlight(most) if link.open.len() >= most);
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
            let (mailbox, asked, answer) = tokio::select! {
                biased;
                answered = link.answer() => answered?,
                () = sleep_until(due.into()), if may_ask => continue,
                () = sleep_until(window.deadline()) => break,
            };
            let mailbox = &self.mailboxes[mailbox];
            match answer {
                Answer::Reply(reply) if self.is_success(&reply) => {
                    mailbox.acknowledged.fetch_add(u64::from(!self.items.is_empty()), Relaxed);
                    counts.waits.extend(window.is_open().then(|| asked.elapsed().as_secs_f64()));
                }
                Answer::Reply(reply) => counts.fail(|| format!("{reply:?}")),
                Answer::Lost => counts.lost += 1,
                Answer::Failed(why) => counts.fail(|| why),
                Answer::Busy(wait_ms) => {
                    mailbox.maybe_stored.fetch_sub(u64::from(!self.items.is_empty()), Relaxed);
                    counts.pushed_back += u64::from(window.is_open());
                    if let Pace::InFlight(_) = pace {
                        due = Instant::now() + Duration::from_millis(wait_ms.into());
                    }
                }
            }
        }
        link.open.keys().for_each(|_| counts.fail(|| "no answer came".into()));
        Ok(counts)
    }

    /// Checks that each mailbox holds as many messages as were acknowledged for it. Link `number` takes every `links`th.
    pub async fn audit(self: Arc<Self>, number: usize, links: usize) -> Result<()> {
        let mut link = Link::dial(self.clone(), number)?;
        for (index, mailbox) in self.mailboxes.iter().enumerate().skip(number).step_by(links) {
            let held = loop {
                link.ask(index, mailbox.fetch(Some(1)), Instant::now())?;
                match link.answer().await?.2 {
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

    fn is_success(&self, reply: &Reply) -> bool {
        match reply {
            Reply::Sent { saved, rest: None } => usize::from(*saved) == self.items.len(),
            Reply::Page(page) => self.items.is_empty() && page.end && page.next() == 0,
            _ => false,
        }
    }
}

impl Mailbox {
    fn fetch(&self, limit: Option<u32>) -> Op {
        Op::Fetch(Fetch {
            lane: Lane::Main,
            cursor: Cursor::new(&self.id, Lane::Main, 0),
            limit,
            follow: false,
        })
    }
}

impl Link {
    fn dial(target: Arc<Target>, number: usize) -> Result<Self> {
        let map = &target.map;
        let (&guard, relay) = map.relays.iter().cycle().nth(number).context("the map has no relay")?;
        let middles = map
            .relays
            .keys()
            .filter(|&&middle| middle != guard)
            .filter_map(|&middle| Hop::from_map(map, middle))
            .collect();
        let (heard, events) = mpsc::channel(4 * STREAMS_MAX);
        let link = Dialer::default().dial(
            LinkId(0),
            relay.contact,
            Hello { pass: target.pass, map_version: map.version },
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

    fn ask_next(&mut self, due: Instant) -> Result<()> {
        let target = &self.target;
        if target.items.is_empty() {
            let mailbox = self.random.random_range(0..MAILBOXES);
            return self.ask(mailbox, target.mailboxes[mailbox].fetch(None), due);
        }
        let (mailbox, id) = (self.random.sample(&target.recipients), MessageId(self.random.random()));
        target.mailboxes[mailbox].maybe_stored.fetch_add(1, Relaxed);
        self.ask(
            mailbox,
            Op::Send(target.items.iter().map(|item| Item { id, ..item.clone() }).collect()),
            due,
        )
    }

    fn ask(&mut self, index: usize, op: Op, due: Instant) -> Result<()> {
        let (map, mailbox) = (&self.target.map, &self.target.mailboxes[index]);
        let shard = map.shard_of(&mailbox.id);
        // As a client does: sends aim at the leader, and reads at any member. Reading back wants the leader's count.
        let member: Option<NodeId> = if self.target.items.is_empty() {
            map.members(shard).choose(&mut self.random).copied()
        } else {
            Some(map.placement(shard).leader)
        };
        let member = member
            .and_then(|member| Hop::from_map(map, member))
            .context("the map has no key for a member")?;
        let path =
            Path { middle: *self.middles.choose(&mut self.random).context("the map has no middle")?, member };
        let owner = op.is_owner_only().then_some(&mailbox.key);
        let (onion, reader) = swarmpost_onion::seal(
            &Request { mailbox: mailbox.id, op },
            owner,
            &[path],
            false,
            &mut self.random,
        )?;
        self.streams_total += 1;
        self.link.open(StreamId(self.streams_total), onion);
        self.open.insert(StreamId(self.streams_total), (reader, index, due));
        Ok(())
    }

    /// The next request to get its first answer: its mailbox, when it was due, and the answer.
    async fn answer(&mut self) -> Result<(usize, Instant, Answer)> {
        loop {
            let (stream, down) = match self.events.recv().await.context("a link has ended")?.1 {
                GuardEvent::Down(stream, down) => (stream, down),
                GuardEvent::Closed(error) => return Err(error).context("a guard closed its link"),
                _ => continue,
            };
            let Some(&mut (ref mut reader, mailbox, due)) = self.open.get_mut(&stream) else { continue };
            let answer = match down {
                Down::Spare => continue,
                Down::Broken(Breakage::Busy { retry_after_ms }) => Answer::Busy(retry_after_ms),
                Down::Broken(Breakage::Lost) => Answer::Lost,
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
                        Err(ReadError::Middle(_)) => Answer::Lost,
                        Err(error) => Answer::Failed(error.to_string()),
                    }
                }
            };
            self.open.remove(&stream);
            return Ok((mailbox, due, answer));
        }
    }
}
