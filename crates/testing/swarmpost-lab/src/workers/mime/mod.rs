//! A mime makes a thin worker's reads while the clock runs, and opens and stores nothing.
//!
//! It has the real link, the real onions and the requests that its client would make, at a fraction of the CPU. The client
//! still sends, and reads everything at the end for the checker. See journal/decisions/testing/mimes.md.

mod errands;

use std::{collections::HashMap, rc::Rc, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use data_encoding::HEXLOWER;
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use swarmpost_base::{MailboxId, system_random};
use swarmpost_client::Client;
use swarmpost_history::{Record, record};
use swarmpost_link::{Dialer, GuardEvent, GuardLink};
use swarmpost_map::{Duty, Map};
use swarmpost_onion::{Hop, Path, ReplyReader};
use swarmpost_wire::{
    link::{Breakage, Down, Hello, LinkId, Notice, Priority, StreamId},
    peer::QUEUE_WAIT_MAX,
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until},
};

use super::{Site, witness::hex};
use errands::{Errand, Errands, Heard, Mailbox};

/// How long a read waits for its first answer, beyond what its guard announces. It doubles with each failure.
const ANSWER_WAIT: Duration = Duration::from_secs(1);
const DOUBLINGS_MAX: u32 = 3;
/// The same before any receipt, and once a member has queued it or begun to answer.
const RECEIPT_WAIT: Duration = Duration::from_secs(10);
const SILENCE_MAX: Duration = QUEUE_WAIT_MAX.saturating_add(ANSWER_WAIT);
/// A read is not late while so much comes down its link in each [`ANSWER_WAIT`]: its answer may be behind that.
const DOWNLOAD_BYTES_MIN: u64 = 1000;
const RETRY_GAP: Duration = Duration::from_millis(250);
const EVENTS_MAX: usize = 32;

type Events = mpsc::Receiver<(LinkId, GuardEvent)>;

pub struct Mime {
    site: Rc<Site>,
    name: String,
    dialer: Dialer,
    errands: Errands,
    poll_gap: Duration,
    tries: HashMap<StreamId, Try>,
    streams_total: u64,
    is_idle: watch::Sender<bool>,
    /// A client that stays online opens one soon after its first answers, though it has nothing to send.
    send_link: Option<(GuardLink, Events)>,
}

struct Try {
    errand: Errand,
    /// `None` while it waits to be asked.
    reader: Option<ReplyReader>,
    failures: u32,
    due: Instant,
    /// What the link had brought when it was asked, or last excused.
    received_bytes: u64,
}

impl Mime {
    /// Takes the place of `worker`'s `client`, which must have been handed its groups.
    pub fn new(
        site: Rc<Site>,
        worker: usize,
        client: &Client,
        dialer: Dialer,
        poll_gap: Duration,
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
        errands.poll(false);
        if people.class(worker).syncs {
            let (list, known) = site.groups.known_list(client.identity(), groups);
            errands.new.push(Errand::Record(list, known, Priority::Text));
        }
        let (name, tries, is_idle) = (people.name(worker), HashMap::new(), watch::Sender::new(false));
        Ok(Self { site, name, dialer, errands, poll_gap, tries, streams_total: 0, is_idle, send_link: None })
    }

    /// Says whether it has nothing to wait for but its next poll.
    pub fn idleness(&self) -> watch::Receiver<bool> {
        self.is_idle.subscribe()
    }

    /// Wakes, and polls until it is dropped.
    pub async fn run(mut self) {
        let mut has_had_link = false;
        loop {
            let (link, heard) = self.dial(Duty::Read, has_had_link);
            has_had_link |= self.serve(&link, heard).await;
            self.tries.values_mut().for_each(|it| (it.reader, it.due) = (None, Instant::now()));
            sleep(RETRY_GAP.mul_f64(rand::random())).await;
        }
    }

    fn dial(&self, duty: Duty, is_returning: bool) -> (GuardLink, Events) {
        let (map, (events, heard)) = (self.map(), mpsc::channel(EVENTS_MAX));
        let (_, guard) = map.relays_with(duty).choose(&mut rand::rng()).expect("there are guards");
        let map_version = (duty == Duty::Read).then(|| self.site.map.borrow().version());
        let hello = Hello { pass: self.site.invite.pass, duty, map_version, is_returning };
        (self.dialer.dial(LinkId(0), guard.contact, hello, events), heard)
    }

    /// Returns, once the link has ended, whether it was ever up.
    async fn serve(&mut self, link: &GuardLink, mut heard: Events) -> bool {
        let mut poll_at = None;
        loop {
            let due = poll_at.map(|at| self.tries.values().map(|it| it.due).fold(at, Instant::min));
            tokio::select! {
                biased;
                event = heard.recv() => match event.map(|(_, event)| event) {
                    None | Some(GuardEvent::Closed(_) | GuardEvent::Notice(Notice::GoAway { .. })) => {
                        return poll_at.is_some();
                    }
                    // A client's first poll falls anywhere in the second half of its period.
                    Some(GuardEvent::Up { .. }) => {
                        poll_at = Some(Instant::now() + self.poll_gap.mul_f64(rand::rng().random_range(0.5..1.0)));
                    }
                    Some(GuardEvent::Notice(Notice::Map(update))) => _ = self.site.map.borrow_mut().apply(&update),
                    Some(GuardEvent::Down(stream, down)) => self.hear(link, stream, down),
                    Some(_) => {}
                },
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {}
            }
            let Some(poll_at) = &mut poll_at else { continue };
            if *poll_at <= Instant::now() {
                *poll_at += self.poll_gap;
                self.errands.poll(true);
            }
            self.advance(link);
        }
    }

    fn hear(&mut self, link: &GuardLink, stream: StreamId, down: Down) {
        let Some(Try { errand, reader: Some(reader), failures, due, .. }) = self.tries.get_mut(&stream)
        else {
            return;
        };
        let (now, patience) = (Instant::now(), ANSWER_WAIT * (1 << DOUBLINGS_MAX.min(*failures)));
        let rest = match down {
            Down::Taken { spare_after_ms } => {
                return *due = now + Duration::from_millis(spare_after_ms.into()) + patience;
            }
            Down::Spare => return *due = (*due).max(now + patience),
            Down::Broken(Breakage::Busy { retry_after_ms }) => Duration::from_millis(retry_after_ms.into()),
            Down::Broken(_) => Duration::ZERO,
            Down::Reply { route, sealed, last } => {
                let replies = reader.read(route, &sealed).unwrap_or_default().into_iter();
                match replies.map(|reply| self.errands.hear(errand, reply)).find(|it| *it != Heard::More) {
                    Some(Heard::Last) => return drop(self.tries.remove(&stream)),
                    None if !last => return *due = now + SILENCE_MAX,
                    _ => RETRY_GAP * (1 << DOUBLINGS_MAX.min(*failures)),
                }
            }
        };
        link.cancel(stream);
        let tried = self.tries.get_mut(&stream).expect("it was found above");
        (tried.reader, tried.failures) = (None, tried.failures + 1);
        tried.due = now + rest + rest.mul_f64(rand::random());
    }

    /// Asks what is due, and writes what has come.
    fn advance(&mut self, link: &GuardLink) {
        let (now, (_, received_bytes)) = (Instant::now(), self.dialer.bytes());
        for late in self.tries.values_mut().filter(|it| it.due <= now && it.reader.is_some()) {
            if received_bytes
                >= std::mem::replace(&mut late.received_bytes, received_bytes) + DOWNLOAD_BYTES_MIN
            {
                late.due = now + ANSWER_WAIT;
            }
        }
        let mut due = Vec::from_iter(self.errands.new.drain(..).map(|errand| (errand, 0)));
        for (stream, Try { errand, reader, failures, .. }) in self.tries.extract_if(|_, it| it.due <= now) {
            reader.iter().for_each(|_| link.cancel(stream));
            due.push((errand, failures + u32::from(reader.is_some())));
        }
        for (mut errand, failures) in due {
            self.streams_total += 1;
            let stream = StreamId(self.streams_total);
            let reader = self.ask(link, stream, &mut errand, failures);
            self.tries
                .insert(stream, Try { errand, reader, failures, due: now + RECEIPT_WAIT, received_bytes });
        }
        let end = self.site.context.clock.now();
        for (mailbox, id) in self.errands.arrived.drain(..) {
            let (client, mailbox, id) = (self.name.clone(), hex(&mailbox), HEXLOWER.encode(&id.0));
            self.site.feed.record(&Record::Arrive(record::Show { client, mailbox, id, end }));
        }
        let is_idle = self.tries.is_empty();
        if is_idle && self.send_link.is_none() {
            self.send_link = Some(self.dial(Duty::Send, false));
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
            *members.first_mut()? = map.placement(shard).leader;
        }
        let path = |((middle, _), member)| {
            Some(Path { middle: Hop::from_map(&map, middle)?, member: Hop::from_map(&map, member)? })
        };
        let middles = map.relays_with(Duty::Middle).sample(random, 2);
        let paths = Vec::from_iter(middles.into_iter().zip(members).filter_map(path));
        let (mut onion, reader) =
            swarmpost_onion::seal_with(&request, &extras, key, &paths, false, random).ok()?;
        (onion.priority, onion.twice) = (priority, self.streams_total == 1);
        link.open(stream, onion);
        Some(reader)
    }

    fn map(&self) -> Arc<Map> {
        self.site.map.borrow().map().expect("the run began with a map").clone()
    }
}
