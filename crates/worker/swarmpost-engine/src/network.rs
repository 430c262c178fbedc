//! All between a request and its answer: the map, the links, paths, onions and the retry policy.

mod asking;
mod carrying;
mod inputs;

use std::time::Duration;

use swarmpost_base::limits::PART_BYTES_MAX;
use swarmpost_base::{Moment, NodeId, Random};
use swarmpost_map::{Duty, WorkerMap};
use swarmpost_wire::link::{LinkId, Obstacle, Priority, Rates};

pub(crate) use self::asking::{Ask, Sealed};
use crate::budget::{Budget, SMALL_BYTES};
use crate::context::{Context, Memory, Stored, relay_of};
use crate::detector;
use crate::discretion::Discretion;
use crate::link::{Link, Owed};
use crate::map_cache::MapCache;
use crate::paths::Paths;
use crate::requests::Requests;
use crate::retry::{Means, Obstacles, Retry};
use crate::slots::{GuardSlots, place};
use crate::steps::Steps;
use crate::watch::Watch;
use crate::{LinkReport, Output, Settings};
use swarmpost_mail::{Error, Event, Result, Tx};

const BATCH_BYTES_MIN: usize = 4 * 1024;
const BATCH_BYTES_MAX: usize = 4 * PART_BYTES_MAX;
/// A batch should reach the guard in about this long, which is what a cut link then repeats.
const BATCH_TIME: Duration = Duration::from_secs(3);
/// So many onions of text may be short of the guard, or more if the link carries more in a round trip.
const UNSENT_TEXTS: usize = 20;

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
    pub steps: Steps,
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
            steps: Steps::default(),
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
        if !online {
            self.steps.start_afresh();
        }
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

    /// How many the guard is not yet known to have.
    pub(crate) fn unsent_reads(&self) -> usize {
        self.requests[place(Duty::Read)].unsent_requests().count()
    }

    /// A person is waiting for a read.
    pub(crate) fn hurry(&mut self) {
        self.slots.is_reading = true;
        self.discretion.expect_read();
        self.slots.hurry();
    }

    pub(crate) fn note_own_stall(&mut self, now: Moment) {
        self.slots.link_mut(Duty::Read).into_iter().for_each(|link| link.note_own_stall(now));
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
        self.steps.note_line(now, self.slots.turn_at(now).is_some());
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
        Duty::GUARDS.into_iter().filter_map(requests).chain(slots).chain(self.steps.next_at).min()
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

    /// Whether the send link has enough text to keep it busy. Urgent mail waits behind all that it has been given.
    pub(crate) fn is_full_of_text(&self) -> bool {
        let Some((rate, link)) = self.rates().up.zip(self.slots.link(Duty::Send)) else { return false };
        let unsent = self.requests[place(Duty::Send)].unsent_requests();
        let sizes = Vec::from_iter(unsent.filter(|it| it.priority == Priority::Text).map(|it| it.bytes));
        sizes.len() >= UNSENT_TEXTS
            && sizes.iter().sum::<usize>() as f64 >= rate as f64 * link.least_rtt.as_secs_f64()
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
            upload_steps: self.steps.count,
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
        let awaits_locks = self.link().is_some() && self.obstacles.awaits_locks();
        if awaits_locks { Some(&Obstacle::AwaitsLocks) } else { self.slots.obstacle.as_ref() }
    }

    pub(crate) fn wait_in_line(&self, now: Moment) -> Option<Duration> {
        self.slots.turn_at(now).map(|at| at - now)
    }

    pub(crate) fn map(&self) -> &WorkerMap {
        &self.map_cache.verified
    }

    pub(crate) fn refusal(&self) -> Option<Error> {
        self.slots.refusal()
    }

    pub(crate) fn is_cut_off(&self) -> bool {
        self.slots.is_cut_off
    }

    pub(crate) fn revision(&self) -> u64 {
        self.revision
    }
}
