//! A mime makes a thin worker's reads while the clock runs, and opens and stores nothing.
//!
//! It has the real link, the real onions and the requests that its client would make, at a fraction of the CPU. The client
//! still sends, and reads everything at the end for the checker. Until then it has no read link but the mime's. See journal/decisions/testing/mimes.md.

mod errands;
mod lending;
mod tries;
mod vigil;

use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use data_encoding::HEXLOWER;
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use swarmpost_base::{MailboxId, system_random};
use swarmpost_client::{Client, social::TaskName};
use swarmpost_history::{Record, record};
use swarmpost_link::{Borrower, Dialer, GuardEvent, GuardLink};
use swarmpost_map::{Contact, Duty, Map, WorkerMap};
use swarmpost_onion::{Hop, Path, ReplyReader};
use swarmpost_wire::{
    link::{Down, Hello, LinkId, Notice, Priority, StreamId},
    mail::{Op, Request},
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until},
};

use super::{Site, witness::hex};
use errands::{Change, Errand, Errands, Mailbox};
use lending::Lending;
use tries::{RETRY_GAP, Tries, Try};
use vigil::Vigil;

const EVENTS_MAX: usize = 32;
/// Knocks are answered under other names.
const LINK: LinkId = LinkId(0);

type Events = mpsc::Receiver<(LinkId, GuardEvent)>;

pub struct Mime {
    site: Rc<Site>,
    name: String,
    dialer: Dialer,
    errands: Errands,
    poll_gap: Duration,
    tries: Tries,
    streams_total: u64,
    is_idle: watch::Sender<bool>,
    /// A client that stays online opens one soon after its first answers. One that will send opens its own.
    send_link: Option<(GuardLink, Events)>,
    /// Present if the client will send.
    changes: Option<Changes>,
    lending: Lending,
    map: WorkerMap,
    /// Whether a member has ever answered, which takes it to the front of a guard's line.
    is_served: bool,
}

/// The records that a mime has fetched, and its client has yet to be given.
#[derive(Clone, Default)]
pub struct Changes(Rc<RefCell<Vec<Change>>>);

impl Changes {
    /// A client that is about to post would otherwise fetch them again.
    pub fn hand_over(&self, client: &Client) -> Result<()> {
        client.write(|tx| {
            let followed = tx.incoming().mailboxes()?;
            for (mailbox, known, pages) in self.0.take() {
                if followed.iter().any(|it| it.mailbox == mailbox) {
                    tx.groups().take_record_for(&mailbox, known, pages)?;
                } else if let Some(task) = tx.jobs().task(TaskName::Book)?
                    && task.request == (Request { mailbox, op: Op::GetRecord(known) })
                {
                    tx.jobs().take_record(&task, pages)?;
                }
            }
            Ok(())
        })
    }
}

impl Mime {
    /// Takes the place of `worker`'s `client`, which must have been handed its groups.
    pub fn new(
        site: Rc<Site>,
        worker: usize,
        client: &Client,
        (dialer, borrowers): (Dialer, mpsc::UnboundedReceiver<Borrower>),
        poll_gap: Duration,
        will_send: bool,
    ) -> Result<Self> {
        let people = &site.context.plan.population;
        let groups = &people.workers[worker].groups;
        let number = |id: MailboxId| groups.iter().copied().find(|&it| site.groups.get(it).mailbox == id);
        let book = site.staff.as_ref().context("a mime is of staff")?.known_book();
        let mut followed = client.read(|tx| tx.incoming().mailboxes())?;
        followed.sort_by_key(|it| it.shared);
        let mailboxes = followed.into_iter().map(|it| Mailbox {
            id: it.mailbox,
            key: it.key,
            next_key: number(it.mailbox).and_then(|group| site.next_keys.borrow().get(&group).cloned()),
            record: it.record,
            cursor: it.cursor,
            is_shared: it.shared,
            announces: (number(it.mailbox) == people.all_staff()).then_some(book),
        });
        let mut errands = Errands::new(mailboxes.collect());
        if people.class(worker).syncs {
            let (list, known) = site.groups.known_list(client.identity(), groups);
            errands.new.push(Errand::Record(list, known, Priority::Text, Vec::new()));
        }
        let (name, tries, is_idle) = (people.name(worker), Tries::default(), watch::Sender::new(false));
        let map = site.map.borrow().clone();
        Ok(Self {
            site,
            name,
            dialer,
            errands,
            poll_gap,
            tries,
            streams_total: 0,
            is_idle,
            send_link: None,
            changes: will_send.then(Changes::default),
            lending: Lending::new(borrowers),
            map,
            is_served: false,
        })
    }

    pub fn changes(&self) -> Changes {
        self.changes.clone().unwrap_or_default()
    }

    /// Says whether it has nothing to wait for but its next poll.
    pub fn idleness(&self) -> watch::Receiver<bool> {
        self.is_idle.subscribe()
    }

    /// Wakes, and polls until it is dropped.
    pub async fn run(mut self) {
        let mut next = None;
        loop {
            let (events, heard) = mpsc::channel(EVENTS_MAX);
            let link = self.dial(Duty::Read, next, events.clone());
            next = self.serve(&link, heard, Vigil::new(self.dialer.clone(), events)).await;
            drop(link);
            self.lending.note_end();
            self.tries.note_link_lost();
            if next.is_none() {
                sleep(RETRY_GAP.mul_f64(rand::random())).await;
            }
        }
    }

    fn dial(
        &self,
        duty: Duty,
        guard: Option<Contact>,
        events: mpsc::Sender<(LinkId, GuardEvent)>,
    ) -> GuardLink {
        let any = || Some(self.map().relays_with(duty).choose(&mut rand::rng())?.1.contact);
        let (guard, is_read) = (guard.or_else(any).expect("there are guards"), duty == Duty::Read);
        let (map_version, is_returning) = (is_read.then(|| self.map.version()), is_read && self.is_served);
        let hello = Hello { pass: self.site.invite.pass, duty, map_version, is_returning };
        // A client sends a handshake twice if somebody waits for it.
        self.dialer.dial_with(LINK, guard.into(), hello, is_read, events)
    }

    /// Returns once the link has ended, or with a guard that answers while this one does not.
    async fn serve(&mut self, link: &GuardLink, mut heard: Events, mut vigil: Vigil) -> Option<Contact> {
        let mut poll_at = None;
        loop {
            let is_owed = poll_at.is_none() || self.tries.is_guard_owing();
            let due = poll_at.map(|at| self.tries.timers().fold(at, Instant::min));
            let due = due.into_iter().chain(vigil.advance(link, &self.map(), is_owed)).min();
            tokio::select! {
                biased;
                Some((id, event)) = heard.recv() => match event {
                    _ if id != LINK => if let Some(guard) = vigil.hear_knock(link, id) {
                        return Some(guard);
                    },
                    GuardEvent::Closed(_) | GuardEvent::Notice(Notice::GoAway { .. }) => return None,
                    event => {
                        if matches!(event, GuardEvent::Up { .. }) {
                            // A client's first poll falls anywhere in the second half of its period.
                            poll_at = Some(Instant::now() + self.poll_gap.mul_f64(rand::rng().random_range(0.5..1.0)));
                            self.errands.poll(false);
                        }
                        vigil.hear(&event);
                        self.take_event(link, event);
                    }
                },
                () = self.lending.carry(link, &mut self.streams_total) => {}
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {}
            }
            let Some(poll_at) = &mut poll_at else { continue };
            if *poll_at <= Instant::now() {
                *poll_at += self.poll_gap;
                self.errands.poll(true);
                self.lending.hear(GuardEvent::Echo);
            }
            self.advance(link);
        }
    }

    fn take_event(&mut self, link: &GuardLink, event: GuardEvent) {
        match event {
            GuardEvent::Down(stream, down) if let Some(name) = self.tries.name_of(stream) => {
                self.is_served |= matches!(down, Down::Reply { .. });
                self.tries.hear(link, &mut self.errands, name, (stream, down));
            }
            GuardEvent::Delivered(stream) if self.tries.name_of(stream).is_some() => {
                self.tries.note_delivery(stream)
            }
            event => {
                if let GuardEvent::Notice(Notice::Map(update)) = &event
                    && let Ok(map) = self.site.map_memo.updated(&self.site.invite, &self.map, update)
                {
                    self.map = map;
                }
                self.lending.hear(event);
            }
        }
    }

    /// Asks what is due, and writes what has come.
    fn advance(&mut self, link: &GuardLink) {
        let (_, received_bytes) = self.dialer.bytes();
        let mut due = Vec::from_iter(self.errands.new.drain(..).map(Try::new));
        due.extend(self.tries.take_due(link, received_bytes));
        for mut tried in due {
            self.streams_total += 1;
            let stream = StreamId(self.streams_total);
            let reader = self.ask(link, stream, &mut tried.errand, tried.failures);
            self.tries.add(stream, tried, reader, received_bytes);
        }
        let end = self.site.context.clock.now();
        for (mailbox, id) in self.errands.arrived.drain(..) {
            let (client, mailbox, id) = (self.name.clone(), hex(&mailbox), HEXLOWER.encode(&id.0));
            self.site.feed.record(&Record::Arrive(record::Show { client, mailbox, id, end }));
        }
        let is_idle = self.tries.is_empty();
        let changes = std::mem::take(&mut self.errands.changes);
        if let Some(kept) = &self.changes {
            kept.0.borrow_mut().extend(changes);
        } else if is_idle && self.send_link.is_none() {
            let (events, heard) = mpsc::channel(EVENTS_MAX);
            self.send_link = Some((self.dial(Duty::Send, None, events), heard));
        }
        self.is_idle.send_if_modified(|was| std::mem::replace(was, is_idle) != is_idle);
    }

    fn ask(
        &self,
        link: &GuardLink,
        stream: StreamId,
        errand: &mut Errand,
        failures: u32,
    ) -> Option<ReplyReader> {
        let (map, random) = (self.map(), &mut system_random());
        let (request, extras, key, priority, is_for_any) = self.errands.request(errand);
        let shard = map.shard_of(&request.mailbox);
        let mut members = Vec::from_iter(map.members(shard).sample(random, 2).copied());
        if !is_for_any && failures == 0 {
            members.fill(map.placement(shard).leader);
        }
        let path = |((middle, _), member)| {
            Some(Path { middle: Hop::from_map(&map, middle)?, member: Hop::from_map(&map, member)? })
        };
        let middles = map.relays_with(Duty::Middle).sample(random, 2);
        let paths = Vec::from_iter(middles.into_iter().zip(members).filter_map(path));
        let (mut onion, reader) =
            swarmpost_onion::seal_with(&request, &extras, key, &paths, false, random).ok()?;
        onion.priority = priority;
        link.open(stream, onion);
        Some(reader)
    }

    fn map(&self) -> Arc<Map> {
        self.map.map().expect("the run began with a map").clone()
    }
}
