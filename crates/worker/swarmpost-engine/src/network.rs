//! All between a request and its answer: the map, the links, paths, onions and the retry policy.

use std::time::Duration;

use swarmpost_base::limits::PART_BYTES_MAX;
use swarmpost_base::{Extras, MailboxId, Moment, NodeId, Random, SigningKey, codec};
use swarmpost_map::{Duty, WorkerMap};
use swarmpost_wire::custody::CHECKED;
use swarmpost_wire::link::{
    Down, LinkId, Notice, Obstacle, Onion, Priority, Rates, StreamId, TWICE_BYTES_MAX, duty_of,
};
use swarmpost_wire::mail::{self, Refusal};

use crate::budget::{Budget, REQUEST_BYTES, SMALL_BYTES};
use crate::context::{Context, Memory, Stored, relay_of};
use crate::detector;
use crate::discretion::Discretion;
use crate::link::{Link, Owed};
use crate::map_cache::MapCache;
use crate::paths::{Aim, Paths, Trip};
use crate::requests::{Answered, Owner, Report, Request, Requests};
use crate::retry::{Errand, Failure, Means, Obstacles, Retry, Way};
use crate::slots::{GuardSlots, place};
use crate::timing::{HOLD, REST, SLACK};
use crate::watch::Watch;
use crate::{Input, LinkReport, Output, Settings};
use swarmpost_mail::{Error, Event, Result, Tx};

const BATCH_BYTES_MIN: usize = 4 * 1024;
const BATCH_BYTES_MAX: usize = 4 * PART_BYTES_MAX;
/// A batch should reach the guard in about this long, which is what a cut link then repeats.
const BATCH_TIME: Duration = Duration::from_secs(3);

/// One read's silences in a row that its routes no longer explain.
const SILENCES_OF_A_STALL: u32 = 3;

/// A request to be made.
pub(crate) struct Ask<'a> {
    pub owner: Owner,
    pub request: mail::Request,
    /// The mailbox's key, for what only its owner may do.
    pub key: Option<&'a SigningKey>,
    pub priority: Priority,
    pub aim: Aim,
    /// Whether to give the guard a second route.
    pub spare: bool,
}

impl Ask<'_> {
    fn errand(&self) -> Errand {
        let is_parts = match &self.request.op {
            mail::Op::Fetch(fetch) if fetch.follow => return Errand::Subscription,
            _ if !matches!(self.owner, Owner::Sender(_)) => return Errand::Other,
            mail::Op::Probe(items) => items.iter().any(|item| item.part.is_some()),
            _ => self.priority == Priority::Part,
        };
        if is_parts { Errand::Parts } else { Errand::Heads }
    }
}

/// A request that is ready to leave.
pub(crate) struct Sealed {
    duty: Duty,
    onion: Onion,
    request: Request,
}

impl Sealed {
    /// The same onion without its first `skipped` routes, if it has more.
    pub(crate) fn routes_after(&self, skipped: usize) -> Option<Self> {
        let Self { duty, onion, request } = self;
        (onion.routes.len() > skipped).then(|| Self {
            duty: *duty,
            onion: Onion { routes: onion.routes[skipped..].to_vec(), ..onion.clone() },
            request: Request {
                routes: request.routes[skipped..].to_vec(),
                reader: request.reader.for_routes_after(skipped),
                ..*request
            },
        })
    }

    pub(crate) fn has_spare(&self) -> bool {
        self.onion.routes.len() > 1
    }

    pub(crate) fn drop_spare(&mut self) {
        self.onion.routes.truncate(1);
        self.request.routes.truncate(1);
    }
}

pub(crate) struct Network {
    pub invite_stale: bool,
    map_cache: MapCache,
    slots: GuardSlots,
    memory: Memory,
    /// What the store has of `memory`, if that is known.
    stored: Option<Stored>,
    paths: Paths,
    discretion: Discretion,
    /// For each of a guard's duties, the requests in flight and the link that they are on.
    requests: [Requests; 2],
    carriers: [Option<LinkId>; 2],
    /// Whether something other than the outbox has asked for the send link.
    is_send_waiting: bool,
    /// Unknown from going online until the store has been read.
    has_outbox: Option<bool>,
    streams_made: u64,
    budget: Budget,
    obstacles: Obstacles,
    watch: Watch,
    /// Mail that has moved in the open transaction. It refills the budget once that commits.
    moved_bytes: usize,
    /// Whether a commit has failed since mail last moved.
    is_store_failing: bool,
    random: Random,
    out: Vec<Output>,
    /// The one estimate of what the link carries, which sizes batches and downloads.
    rates: Rates,
    revision: u64,
    upload_steps: u64,
    /// Whether a link has ended under an upload, and none has lasted since.
    is_upload_cut: bool,
    /// That of the last tick, which comes before any work.
    now: Moment,
}

impl Network {
    pub(crate) fn load(tx: &Tx, settings: Settings, mut random: Random) -> Result<Self> {
        let (map_cache, mut memory) = (MapCache::load(tx, settings)?, Memory::load(tx)?);
        let stored = Some(memory.stored());
        if let Some(map) = map_cache.map() {
            memory.guards.refresh(map, &mut random);
        }
        Ok(Self {
            invite_stale: false,
            map_cache,
            slots: GuardSlots::new(),
            memory,
            stored,
            paths: Paths::default(),
            discretion: Discretion::new(tx.identity().mailbox()),
            requests: Default::default(),
            carriers: [None; 2],
            is_send_waiting: false,
            has_outbox: None,
            streams_made: 0,
            budget: Budget::default(),
            obstacles: Obstacles::default(),
            watch: Watch::default(),
            moved_bytes: 0,
            is_store_failing: false,
            random,
            out: Vec::new(),
            rates: Rates::default(),
            revision: 0,
            upload_steps: 0,
            is_upload_cut: false,
            now: Moment::default(),
        })
    }

    /// Lets the links act, and then ends the requests on any that is no longer in use.
    fn with_slots(&mut self, now: Moment, act: impl FnOnce(&mut GuardSlots, &mut Context)) {
        let in_flight_bytes = self.round_trip_bytes().saturating_mul(2);
        let Self { slots, map_cache, memory, budget, random, out, .. } = self;
        let was_cut_off = slots.is_cut_off;
        act(slots, &mut Context { now, map_cache, memory, budget, random, out });
        self.revision += u64::from(slots.is_cut_off != was_cut_off);
        for duty in Duty::GUARDS {
            let (link, requests) =
                (self.slots.link(duty).map(|link| link.id), &mut self.requests[place(duty)]);
            if std::mem::replace(&mut self.carriers[place(duty)], link) != link {
                let parts = requests.unsent_requests().filter(|request| request.priority == Priority::Part);
                let mut sizes = parts.map(|request| request.bytes).filter(|&bytes| bytes > SMALL_BYTES);
                self.is_upload_cut |= sizes.next().is_some();
                // Uploads leave in turn, so most of the later ones never did, and their repeats cost nothing more.
                self.budget.earn(sizes.sum::<usize>().saturating_sub(in_flight_bytes));
                requests.on_link_lost();
                self.obstacles.note_new_link(now, duty);
                if duty == Duty::Read {
                    self.watch = Watch::default();
                    self.discretion.expect_read();
                }
                self.revision += 1;
            }
        }
    }

    pub(crate) fn set_online(&mut self, now: Moment, online: bool) {
        self.with_slots(now, |slots, cx| slots.set_online(cx, online));
        self.slots.hurry();
        self.has_outbox = None;
    }

    /// Says whether the worker reads by itself for as long as it is online.
    pub(crate) fn set_staying(&mut self, is_staying: bool) {
        (self.slots.is_staying, self.slots.is_reading) = (is_staying, is_staying);
    }

    /// Says whether it has new mail pushed, and so is owed that within five seconds of any fault's end.
    pub(crate) fn set_following(&mut self, is_following: bool) {
        (self.slots.is_following, self.obstacles.is_following) = (is_following, is_following);
    }

    pub(crate) fn set_many_groups(&mut self, has_many_groups: bool) {
        self.slots.has_many_groups = has_many_groups;
    }

    /// A person is waiting for a read.
    pub(crate) fn hurry(&mut self) {
        self.slots.is_reading = true;
        self.discretion.expect_read();
        self.slots.hurry();
    }

    pub(crate) fn handle(&mut self, now: Moment, id: LinkId, input: Input) {
        let duty = Duty::GUARDS.into_iter().find(|&duty| self.carriers[place(duty)] == Some(id));
        match (input, duty) {
            (Input::Up { rtt }, _) => self.with_slots(now, |slots, cx| slots.on_up(cx, id, rtt)),
            (Input::Closed(obstacle), _) => {
                self.with_slots(now, |slots, cx| slots.on_closed(cx, id, obstacle))
            }
            (Input::Echo, _) => self.slots.on_echo(now, id),
            (Input::MapStart(start), _) => {
                let gained = self.map_cache.keep_start(start);
                if gained > 0 {
                    self.earn(gained);
                    self.with_slots(now, |slots, cx| slots.on_map_progress(cx, id));
                }
            }
            (Input::Notice(notice), _) => {
                self.revision += 1;
                self.with_slots(now, |slots, cx| slots.on_notice(cx, id, &notice));
                match (notice, duty) {
                    (Notice::Map(update), _) => self.update_map(now, id, &update),
                    (Notice::Hampered(false), Some(duty)) => self.obstacles.renew(now, duty),
                    _ => {}
                }
            }
            (Input::Status { rtt, silent_for, received_bytes, tcp, rates }, _) => {
                self.rates = Rates { up: rates.up.or(self.rates.up), down: rates.down.or(self.rates.down) };
                let Some(link) = self.slots.find(id) else { return };
                (link.rtt, link.tcp) = (rtt.unwrap_or(link.rtt), tcp);
                link.least_rtt = link.least_rtt.min(link.rtt);
                let heard_at = link.heard_at;
                link.note_status(now, silent_for, received_bytes, rates);
                // A guard sends a send link nothing unasked, so what is heard of it now is acknowledgments.
                let is_uploading = duty == Some(Duty::Send)
                    && self.requests[place(Duty::Send)].unsent_requests().any(|it| it.bytes > SMALL_BYTES);
                self.upload_steps += u64::from(is_uploading && link.heard_at > heard_at + SLACK);
                if let Some(duty) = duty {
                    self.requests[place(duty)].note_traffic(link);
                }
            }
            (Input::Delivered(stream), Some(duty)) => self.on_delivered(now, duty, stream),
            (Input::Down(stream, down), Some(duty)) => self.on_down(now, duty, stream, down),
            (Input::Delivered(_) | Input::Down(..), None) => {}
        }
    }

    fn on_delivered(&mut self, now: Moment, duty: Duty, stream: StreamId) {
        let Some(link) = self.slots.link_mut(duty) else { return };
        if self.requests[place(duty)].on_delivered(now, stream) {
            link.note_delivery(now);
            self.is_upload_cut &= !(duty == Duty::Send && now > link.dialled_at + HOLD);
        }
    }

    fn on_down(&mut self, now: Moment, duty: Duty, stream: StreamId, down: Down) {
        let Some(link) = self.slots.link_mut(duty) else { return };
        link.note_word(now);
        if self.watch.has(stream) {
            if self.watch.hear(stream, &down) {
                self.obstacles.renew(now, duty);
            }
            return;
        }
        let (requests, key) = (&mut self.requests[place(duty)], link.key);
        let answered = requests.on_down(now, link, stream, down, &mut self.out);
        let version = std::mem::take(&mut requests.map_version_heard);
        self.hear_of_map(now, version);
        let Some(Answered { mailbox, hops: [middle, member], started }) = answered else { return };
        if let Some((guard, _)) = relay_of(&self.map_cache, key) {
            self.emit(Event::Path { mailbox, duty, hops: [guard, middle, member], started });
        }
        self.paths.pardon(middle);
        self.slots.note_answer(now, duty);
    }

    /// A node beyond the guard has this version. A guard that keeps failing to pass it on is left.
    fn hear_of_map(&mut self, now: Moment, version: u64) {
        let duty = if self.slots.link(Duty::Read).is_some() { Duty::Read } else { Duty::Send };
        let Some(source) = self.slots.link_mut(duty) else { return };
        let Some(is_lasting_link) = self.map_cache.note_lag(now, source.id, version) else { return };
        tracing::warn!("a guard is not passing new maps on, so another will be used");
        source.leaving |= is_lasting_link;
        relay_of(&self.map_cache, source.key)
            .into_iter()
            .for_each(|(node, _)| self.memory.guards.demote(node));
    }

    fn update_map(&mut self, now: Moment, id: LinkId, update: &[u8]) {
        let asked_from = self.map_cache.version_to_ask_from();
        match self.map_cache.apply(update) {
            Ok(true) => {
                self.earn(update.len());
                Duty::GUARDS.into_iter().for_each(|duty| self.obstacles.renew(now, duty));
                self.with_slots(now, GuardSlots::on_new_map);
            }
            Ok(false) => {}
            Err(error) => {
                tracing::warn!(%error, "a relay sent a map that cannot be used");
                // Only a new link can ask for the whole map.
                if self.map_cache.map().is_none() || self.map_cache.version_to_ask_from() < asked_from {
                    self.with_slots(now, |slots, cx| slots.on_closed(cx, id, Obstacle::HungUp));
                }
            }
        }
    }

    /// Runs the timers of links and requests. It needs no store.
    pub(crate) fn tick(&mut self, now: Moment) {
        self.now = now;
        self.is_send_waiting &= self.send_link().is_none();
        if let Some(has_outbox) = self.has_outbox.map(|has_outbox| has_outbox || self.is_send_waiting) {
            let owed = self.owed();
            self.with_slots(now, |slots, cx| slots.advance(cx, owed, has_outbox));
        }
        if let Some(link) = self.link() {
            let is_wanted = self.obstacles.is_follower_waiting(now);
            self.out.extend(self.watch.want(is_wanted, link, &mut self.streams_made));
        }
        self.discretion.note_read_link(self.slots.is_read_link_near(now));
        for duty in Duty::GUARDS {
            if let Some(link) = self.slots.link_mut(duty) {
                self.requests[place(duty)].run_timers(now, link, &mut self.out);
            }
        }
    }

    /// Whether there is something to tell the work, or to store.
    pub(crate) fn has_news(&self) -> bool {
        self.requests.iter().any(|requests| !requests.reports.is_empty()) || self.obstacles.has_news()
    }

    /// See [`Obstacles::review`].
    pub(crate) fn review<'a>(&mut self, work: impl Iterator<Item = &'a mut Retry>) {
        let (obstacles, mut means) = self.obstacles(self.now);
        obstacles.review(&mut means, work);
    }

    fn obstacles(&mut self, now: Moment) -> (&mut Obstacles, Means<'_>) {
        (&mut self.obstacles, Means { now, budget: &mut self.budget, random: &mut self.random })
    }

    fn earn(&mut self, bytes: usize) {
        if bytes > 0 {
            self.budget.earn(bytes);
            self.obstacles.note_income();
        }
    }

    /// Reads what the links depend on. The send link is sought only if this engine `is_sending`.
    pub(crate) fn load_needs(&mut self, tx: &Tx, now: Moment) -> Result<()> {
        if std::mem::take(&mut self.invite_stale) {
            let invite = tx.invite()?;
            if std::mem::replace(&mut self.map_cache.invite, invite) != self.map_cache.invite {
                self.with_slots(now, GuardSlots::start_over);
            }
        }
        self.has_outbox = Some(self.slots.heeds_outbox() && !tx.outgoing().mailboxes()?.is_empty());
        self.memory.is_low_data = tx.low_data()?;
        self.tick(now);
        Ok(())
    }

    /// Stores what has been learned.
    pub(crate) fn save(&mut self, tx: &Tx) -> Result<()> {
        self.map_cache.save(tx)?;
        let stored = self.memory.stored();
        if self.stored.as_ref() != Some(&stored) {
            stored.save(tx)?;
            self.stored = Some(stored);
        }
        Ok(())
    }

    fn owed(&self) -> [Owed; 2] {
        let [mut read, send] = self.requests.each_ref().map(Requests::owed);
        // A guard sends its pulses for a watch too, and word can come only from one that lives.
        (read.following, read.anything) =
            (read.following || self.watch.is_kept(), read.anything || self.watch.is_kept());
        [read, send]
    }

    pub(crate) fn next_timer(&self, now: Moment) -> Option<Moment> {
        let requests = |duty| self.requests[place(duty)].next_timer(self.slots.link(duty)?);
        let slots = self.slots.next_timer(now, self.owed()).filter(|_| self.has_outbox.is_some());
        Duty::GUARDS.into_iter().filter_map(requests).chain(slots).min()
    }

    /// The link on which reads and drops can be asked for now.
    pub(crate) fn link(&self) -> Option<LinkId> {
        self.carriers[place(Duty::Read)].filter(|_| self.map_cache.map().is_some())
    }

    /// The same for whatever causes a push.
    pub(crate) fn send_link(&self) -> Option<LinkId> {
        self.carriers[place(Duty::Send)].filter(|_| self.map_cache.map().is_some())
    }

    pub(crate) fn read_link(&self) -> Option<&Link> {
        self.slots.link(Duty::Read)
    }

    /// Asks the read guard for a sign of life.
    pub(crate) fn probe_read_link(&mut self) {
        if let Some(link) = self.link() {
            self.with_slots(self.now, |_, cx| detector::probe(cx, link));
        }
    }

    /// Whether large onions may go. Sent straight after the handshake, they can crowd out its last packet.
    pub(crate) fn takes_uploads(&self) -> bool {
        self.slots.link(Duty::Send).is_some_and(|link| link.spoke)
    }

    /// How much one onion should carry on the send link.
    pub(crate) fn batch_bytes(&self) -> usize {
        let fitting =
            self.rates().up.map_or(BATCH_BYTES_MAX / 2, |rate| (rate * BATCH_TIME.as_secs()) as usize);
        let most = if self.is_upload_cut { PART_BYTES_MAX } else { BATCH_BYTES_MAX };
        if self.takes_uploads() { fitting.clamp(BATCH_BYTES_MIN, most) } else { BATCH_BYTES_MIN }
    }

    /// What the send link carries in one round trip.
    pub(crate) fn round_trip_bytes(&self) -> usize {
        let rtt = self.slots.link(Duty::Send).map_or(self.memory.rtt, |link| link.least_rtt);
        self.rates.up.map_or(usize::MAX, |rate| (rate as f64 * rtt.as_secs_f64()) as usize)
    }

    pub(crate) fn rates(&self) -> Rates {
        self.rates
    }

    /// How many uploads of parts have yet to reach the guard.
    pub(crate) fn unsent_uploads(&self) -> usize {
        self.requests[place(Duty::Send)]
            .unsent_requests()
            .filter(|request| request.priority == Priority::Part)
            .count()
    }

    /// Sends an onion, by the link for its kind. If it must wait its turn, or has no path, this sets when it is next due and
    /// gives `None`.
    pub(crate) fn ask(
        &mut self,
        now: Moment,
        ask: Ask,
        extras: &Extras,
        retry: &mut Retry,
    ) -> Option<StreamId> {
        let sealed = self.seal(now, ask, extras, retry)?;
        self.send(now, sealed, retry)
    }

    /// The first half of [`Network::ask`], which takes its turn and pays for it.
    pub(crate) fn seal(
        &mut self,
        now: Moment,
        ask: Ask,
        extras: &Extras,
        retry: &mut Retry,
    ) -> Option<Sealed> {
        let (duty, mailbox) = (duty_of(&ask.request.op), &ask.request.mailbox);
        let Some((link, map)) = self.slots.link_mut(duty).zip(self.map_cache.map()) else {
            self.is_send_waiting |= duty == Duty::Send;
            retry.await_link(now);
            return None;
        };
        if let Some(until) = self.discretion.holds(now, map, duty, mailbox, &mut self.random) {
            retry.put_off(until);
            return None;
        }
        let swarm = map.placement(map.shard_of(mailbox)).swarm;
        let bytes = codec::encoded_len(&ask.request) + REQUEST_BYTES;
        let way = Way { duty, swarm, mailbox: *mailbox, errand: ask.errand() };
        let means = &mut Means { now, budget: &mut self.budget, random: &mut self.random };
        if !self.obstacles.admit(means, way, bytes, retry) {
            return None;
        }
        let trip = Trip {
            map,
            avoided_member: self.discretion.avoided_member(mailbox),
            lost_middles: &link.lost_middles,
            doubters: self.obstacles.doubters(way),
            mailbox,
            aim: ask.aim,
            routes: if ask.spare || retry.failures() > 0 { 2 } else { 1 },
        };
        let paths = self.paths.choose(now, &trip, retry, &mut self.random);
        let Ok((mut onion, reader)) =
            swarmpost_onion::seal_with(&ask.request, extras, ask.key, &paths, false, &mut self.random)
        else {
            let (obstacles, mut means) = self.obstacles(now);
            obstacles.fail(&mut means, retry, &Failure::Busy(REST / 2), None);
            return None;
        };
        if duty == Duty::Read {
            self.discretion.note_read(now, mailbox, paths[0].member.node, &mut self.random);
        }
        let (requests, is_read) = (&self.requests[place(duty)], ask.request.op.is_read());
        onion.priority = ask.priority;
        let request = Request {
            owner: ask.owner,
            mailbox: *mailbox,
            checked: extras.get(CHECKED).map(|checked| checked.epoch),
            is_read,
            priority: ask.priority,
            bytes: onion.payload.len(),
            routes: paths.iter().map(|path| [path.middle.node, path.member.node]).collect(),
            reader,
            wait: requests.wait(is_read, onion.payload.len(), retry.doublings()),
            started: now,
        };
        Some(Sealed { duty, onion, request })
    }

    /// Takes a turn for an onion that the guard has pushed back, and pays for it. If it must wait, this sets until when.
    pub(crate) fn readmit(&mut self, now: Moment, sealed: &Sealed, retry: &mut Retry) -> bool {
        let (obstacles, mut means) = self.obstacles(now);
        retry
            .way()
            .is_none_or(|way| obstacles.admit(&mut means, way, sealed.request.bytes + REQUEST_BYTES, retry))
    }

    /// The second half. It gives `None` if there is no link.
    pub(crate) fn send(&mut self, now: Moment, sealed: Sealed, retry: &Retry) -> Option<StreamId> {
        let Sealed { duty, mut onion, request } = sealed;
        let (link, requests) = (self.slots.link_mut(duty)?, &mut self.requests[place(duty)]);
        // A copy of a routine poll would double its cost, and one behind other requests would hold them up.
        let is_awaited = !request.is_read || !link.has_answered;
        let is_alone = requests.unsent_requests().next().is_none();
        onion.twice =
            is_awaited && is_alone && onion.payload.len() <= TWICE_BYTES_MAX && self.memory.copies_pay();
        self.streams_made += 1;
        let stream = StreamId(self.streams_made);
        requests.open(stream, Request { started: now, ..request }, link, retry.failures() == 0);
        tracing::trace!(?stream, ?duty, bytes = onion.payload.len(), "asking");
        link.asked_at = now;
        self.out.push(Output::Open { link: link.id, stream, onion });
        Some(stream)
    }

    pub(crate) fn next_report(&mut self) -> Option<(Owner, Report)> {
        self.requests.iter_mut().find_map(|requests| requests.reports.pop_front())
    }

    /// Gives a request up. Reports that were already queued for it still arrive.
    pub(crate) fn close(&mut self, stream: StreamId) {
        for (requests, link) in self.requests.iter_mut().zip(self.carriers) {
            self.out
                .extend(link.filter(|_| requests.close(stream)).map(|link| Output::Cancel { link, stream }));
        }
    }

    /// Says whether a subscription is expected to be silent.
    pub(crate) fn rest(&mut self, stream: StreamId, resting: bool) {
        self.requests[place(Duty::Read)].rest(stream, resting);
    }

    /// See [`Discretion::note_cause`].
    pub(crate) fn note_cause(&mut self, now: Moment, mailbox: &MailboxId) {
        if let Some(map) = self.map_cache.map() {
            self.discretion.note_cause(now, map, mailbox);
        }
    }

    /// See [`Discretion::draw_sequel`]. It takes a map.
    pub(crate) fn draw_sequel(&mut self, mailbox: &MailboxId) -> Option<Moment> {
        Some(self.discretion.draw_sequel(self.map_cache.map()?, mailbox, &mut self.random))
    }

    /// A reply was of use, and has saved or brought so many bytes of mail.
    pub(crate) fn succeed(&mut self, retry: &mut Retry, mail_bytes: usize) {
        let (obstacles, mut means) = self.obstacles(self.now);
        obstacles.succeed(&mut means, retry);
        self.moved_bytes += mail_bytes;
    }

    /// See [`Obstacles::prove`].
    pub(crate) fn prove(&mut self, retry: &mut Retry) {
        self.obstacles.prove(self.now, retry);
    }

    /// See [`Obstacles::is_swarm_missed`].
    pub(crate) fn is_swarm_missed(&self, retry: &Retry) -> bool {
        self.obstacles.is_swarm_missed(retry)
    }

    /// Blames the hop that failed, and sets when the work is next due.
    pub(crate) fn fail(
        &mut self,
        now: Moment,
        retry: &mut Retry,
        failure: &Failure,
        [middle, member]: [NodeId; 2],
    ) {
        tracing::debug!(%failure, %middle, %member, "a request failed");
        let is_promised = match failure {
            Failure::Swarm { will_tell } => *will_tell,
            Failure::Middle => self.slots.link(Duty::Read).is_some_and(|link| link.is_hampered),
            _ => false,
        };
        let promise =
            (is_promised && retry.way().is_some_and(|way| way.duty == Duty::Read) && self.watch.is_kept())
                .then_some(middle);
        let was_probe = retry.is_swarms_probe();
        let (obstacles, mut means) = self.obstacles(now);
        obstacles.fail(&mut means, retry, failure, promise);
        // Whoever waits for a verdict may have one, if other work has been waiting on this probe.
        self.revision += u64::from(was_probe);
        // What a member says is sealed, and must not show in the choice of middles.
        if matches!(failure, Failure::Middle | Failure::Member | Failure::Swarm { .. } | Failure::Silence) {
            retry.note_middle(middle);
        }
        match failure {
            Failure::Middle => self.paths.shun(now, middle),
            // One silence is most likely chance.
            Failure::Silence if retry.silences() < 2 && !was_probe => {}
            Failure::Silence
            | Failure::Member
            | Failure::Swarm { .. }
            | Failure::Declined(Refusal::NoQuorum) => {
                self.paths.shun(now, member);
                retry.pass_over(member);
            }
            Failure::Declined(_) | Failure::Unsettled => retry.pass_over(member),
            Failure::LinkLost | Failure::GuardBusy(_) | Failure::Busy(_) => {}
        }
    }

    /// Hears that a read's timer has run out.
    pub(crate) fn note_late_read(&mut self, now: Moment, retry: &Retry) {
        if let Some(link) =
            self.slots.link_mut(Duty::Read).filter(|_| retry.silences() >= SILENCES_OF_A_STALL)
        {
            link.note_stalled_read(now, retry.first_failure_at());
        }
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.revision += 1;
        self.out.push(Output::Event(event));
    }

    pub(crate) fn note_commit(&mut self) {
        self.is_store_failing &= self.moved_bytes == 0;
        let moved_bytes = std::mem::take(&mut self.moved_bytes);
        self.earn(moved_bytes);
        if !self.is_store_failing {
            self.settle_reads();
        }
    }

    /// Returns the bytes that the read link has brought since it was last called.
    fn settle_reads(&mut self) -> usize {
        let Some(link) = self.slots.link_mut(Duty::Read) else { return 0 };
        let received = link.received_bytes.unwrap_or(0);
        received.saturating_sub(std::mem::replace(&mut link.settled_bytes, received)) as usize
    }

    /// After a failed commit: gives up every request, takes back the onions that have not yet been handed to the driver,
    /// and no longer counts on what it stored. Returns the bytes that came in vain, and when the budget has paid for all.
    pub(crate) fn forget_requests(&mut self, now: Moment) -> (usize, Moment) {
        let lost = self.settle_reads();
        let asked: usize = self.requests.iter().map(|requests| requests.bytes_before(now)).sum();
        (self.moved_bytes, self.is_store_failing) = (0, true);
        self.out.retain(|output| !matches!(output, Output::Open { .. }));
        for (requests, link) in self.requests.iter_mut().zip(self.carriers) {
            self.out.extend(
                requests.close_all().filter_map(|stream| Some(Output::Cancel { link: link?, stream })),
            );
        }
        self.stored = None;
        self.map_cache.save_again();
        (lost, now + self.budget.lose(now, lost + asked))
    }

    pub(crate) fn take_outputs(&mut self, out: &mut Vec<Output>) {
        out.append(&mut self.out);
    }

    pub(crate) fn report(&self, duty: Duty) -> Option<LinkReport> {
        let link = self.slots.link(duty).filter(|link| link.is_welcome)?;
        let (guard, relay) = relay_of(&self.map_cache, link.key)?;
        Some(LinkReport {
            guard,
            duty,
            contact: relay.contact,
            guards: self.guards().to_vec(),
            rtt: link.rtt,
            tcp: link.tcp,
            upload_steps: self.upload_steps,
            map_version: self.map_cache.verified.version(),
        })
    }

    pub(crate) fn used_tcp(&self) -> bool {
        self.memory.used_tcp
    }

    pub(crate) fn guards(&self) -> &[NodeId] {
        &self.memory.guards.0
    }

    pub(crate) fn obstacle(&self) -> Option<&Obstacle> {
        self.slots.obstacle.as_ref()
    }

    pub(crate) fn map(&self) -> &WorkerMap {
        &self.map_cache.verified
    }

    pub(crate) fn refusal(&self) -> Option<Error> {
        self.slots.is_pass_refused().then_some(Error::BadPass)
    }

    pub(crate) fn is_cut_off(&self) -> bool {
        self.slots.is_cut_off
    }

    pub(crate) fn revision(&self) -> u64 {
        self.revision
    }
}
