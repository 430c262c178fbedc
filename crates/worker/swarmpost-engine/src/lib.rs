//! All of a worker's protocol logic, with no socket, clock or randomness of its own.
//!
//! Feed an [`Engine`] each [`Input`], then call [`Engine::flush`] and carry out its [`Output`]s. Call it again after any
//! other method, and at the moment that it returns. No onion leaves before the transaction that made it commits, and a
//! flush with nothing but links to see to opens none.

mod alive;
mod beat;
mod budget;
mod context;
mod courier;
mod custodian;
mod cuts;
mod detector;
mod dialler;
mod discretion;
mod downloads;
mod dropper;
mod exchange;
mod gate;
mod grace;
mod guards;
mod herald;
mod keeper;
mod link;
mod map_cache;
mod network;
mod paths;
mod reader;
mod reading;
mod requests;
mod retry;
mod sender;
mod slot;
mod slots;
mod steps;
mod timing;
mod watch;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::{Moment, NodeId, Now, Random, WallTime};
use swarmpost_map::{Contact, Duty, WorkerMap};
use swarmpost_wire::link::{Down, Hello, LinkId, Notice, Obstacle, Onion, Rates, StreamId, Target};

use courier::Driver;
pub use courier::{COURIER_FILE_BYTES_MAX, Carrying, Packed, Written, is_carried_file, is_packed_file};
use custodian::Custodian;
use downloads::Downloads;
use dropper::Dropper;
use gate::Gate;
use keeper::Keeper;
pub use map_cache::MapMemo;
use network::Network;
use reader::Reader;
use requests::Owner;
use sender::Sender;
use timing::{REST, TRY_GAP_MAX};

use swarmpost_mail::Changes;
use swarmpost_mail::{Error, Event, Result, Setting, Store, Tx};

/// The setting that is written, and emptied again, to learn whether a store that has failed has room.
const ROOM: Setting<Vec<u8>> = Setting::new("room");
const ROOM_BYTES_MAX: usize = 1 << 20;

/// Something that happened on a link.
#[derive(Clone, Debug)]
pub enum Input {
    /// The handshake is done.
    Up {
        /// The first estimate of the round trip.
        rtt: Duration,
        /// Whether the guard gave [the all-clear](Notice::AllClear) in it. A browser's handshake cannot.
        is_all_clear: bool,
        /// How long the guard of a follower may be silent.
        pulse_gap: Duration,
    },
    /// The guard said something unasked.
    Notice(Notice),
    /// All that has come so far of an update to the map.
    MapStart(Bytes),
    /// The guard has the whole onion. A request's timer starts only now.
    Delivered(StreamId),
    /// A frame on an onion's stream.
    Down(StreamId, Down),
    /// The guard has answered an [`Output::Probe`], or a relay an [`Output::Knock`].
    Echo,
    /// What the transport knows. Give it before each flush if there is any; without it, the engine probes more often.
    Status {
        /// The smoothed round trip, once the handshake is done.
        rtt: Option<Duration>,
        /// The time since any packet arrived, keep-alives included.
        silent_for: Duration,
        /// All bytes received on the link.
        received_bytes: u64,
        /// Whether it is TCP, on which an upload is acknowledged in larger steps.
        tcp: bool,
        /// What the device's link carries, which all of its links to guards share.
        rates: Rates,
    },
    /// The link ended, or the dial failed.
    Closed(Obstacle),
}

/// Something for the driver to do.
#[derive(Clone, Debug)]
pub enum Output {
    /// Opens a link. [`Input::Up`] or [`Input::Closed`] should follow.
    Dial {
        /// Its name from now on.
        link: LinkId,
        /// The relay.
        target: Target,
        /// The first words.
        hello: Hello,
        /// Whether the handshake is worth sending twice.
        twice: bool,
        /// Whether UDP is known to be blocked, so that TCP need not wait for it.
        tcp: bool,
        /// What earlier links brought of an update, which the guard need not send again.
        map_start: Bytes,
    },
    /// Asks a relay for an [`Input::Echo`], with one small packet and no link. Nothing follows if it is silent.
    Knock {
        /// The name under which the answer comes.
        link: LinkId,
        /// The relay.
        target: Target,
        /// Whether to knock by TCP, and not by UDP.
        tcp: bool,
    },
    /// A knock by TCP that only the relay's own process answers, even much later. A frozen relay's host answers a plain one.
    Ring {
        /// The name under which the answer comes.
        link: LinkId,
        /// The relay.
        target: Target,
    },
    /// Sends an onion on a new stream.
    Open {
        /// A link that is up.
        link: LinkId,
        /// Higher than any before.
        stream: StreamId,
        /// The onion.
        onion: Onion,
    },
    /// Gives a stream up.
    Cancel {
        /// The link.
        link: LinkId,
        /// The stream.
        stream: StreamId,
    },
    /// Asks the guard for an [`Input::Echo`], ahead of all data.
    Probe {
        /// A link that is up.
        link: LinkId,
    },
    /// Hangs up, or forgets a link that has ended.
    Close {
        /// The link.
        link: LinkId,
    },
    /// Tells whoever is listening.
    Event(Event),
}

/// When a client that is online fetches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receive {
    /// It keeps a stream open to each mailbox, and new mail comes at once.
    Push,
    /// On connecting, and then at this interval.
    Poll(Duration),
    /// Only when asked.
    Manual,
}

/// A link to a guard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkReport {
    /// The guard in use.
    pub guard: NodeId,
    /// What the link is for.
    pub duty: Duty,
    /// Its address and key.
    pub contact: Contact,
    /// All of this worker's guards.
    pub guards: Vec<NodeId>,
    /// The smoothed round trip to it.
    pub rtt: Duration,
    /// Whether the link is TCP, because UDP did not get through.
    pub tcp: bool,
    /// The version of the worker's map.
    pub map_version: u64,
    /// See [`Engine::steps`].
    pub upload_steps: u64,
}

/// Where an engine's map comes from and goes.
pub struct Settings {
    /// Used if it is newer than the stored one.
    pub map: Option<WorkerMap>,
    /// Shared with other engines in the process.
    pub map_memo: MapMemo,
    /// Whether to write each new map to the store.
    pub store_map: bool,
}

/// One worker. It starts offline, and fetches only when asked.
pub struct Engine {
    store: Store,
    work: Work,
    events: Vec<Event>,
    /// How the store last failed, and when to try it again.
    trouble: Option<(Moment, Error)>,
    /// Until when nothing at all is written, after that.
    rest_until: Moment,
    /// When the work next needs the store, unless something stirs it before.
    work_at: Moment,
    /// When the last flush asked for the next, until that begins.
    due_at: Option<Moment>,
    /// The device's clock when the work last ran.
    wall: WallTime,
    /// No message's timer ends before this, as far as the work has seen.
    next_expiry: Option<WallTime>,
    revision: u64,
}

struct Work {
    network: Network,
    reader: Reader,
    sender: Sender,
    downloads: Downloads,
    dropper: Dropper,
    gate: Gate,
    keeper: Keeper,
    custodian: Custodian,
    driver: Driver,

    /// After a failed commit, nothing is fetched until the store has shown room for so many bytes.
    room_needed: Option<usize>,
}

impl Engine {
    /// An engine on `store`, which carries on from whatever state an earlier one left.
    pub fn new(store: Store, random: Random) -> Result<Self> {
        Self::with_settings(
            store,
            random,
            Settings { map: None, map_memo: MapMemo::default(), store_map: true },
        )
    }

    /// The same, with a map from elsewhere.
    pub fn with_settings(store: Store, random: Random, settings: Settings) -> Result<Self> {
        let network = store.read(WallTime(0), |tx| Network::load(tx, settings, random))?;
        let work = Work {
            network,
            reader: Reader::new(),
            sender: Sender::new(),
            downloads: Downloads::new(),
            dropper: Dropper::default(),
            gate: Gate::default(),
            keeper: Keeper::default(),
            custodian: Custodian::default(),
            driver: Driver::default(),

            room_needed: None,
        };
        Ok(Self {
            store,
            work,
            events: Vec::new(),
            trouble: None,
            rest_until: Moment::default(),
            work_at: Moment::default(),
            due_at: None,
            wall: WallTime(0),
            next_expiry: Some(WallTime(0)),
            revision: 0,
        })
    }

    /// Ends the engine as a crash would, and leaves what it had committed.
    pub fn into_store(self) -> Store {
        self.store
    }

    /// The store, for [`Store::renew_identity`].
    pub fn store_mut(&mut self) -> &mut Store {
        &mut self.store
    }

    /// The store, for reading.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Runs `work` in one transaction, which commits if it succeeds.
    pub fn write<T, E: From<Error>>(
        &mut self,
        wall: WallTime,
        work: impl FnOnce(&Tx) -> Result<T, E>,
    ) -> Result<T, E> {
        let (value, changes) = self.store.write(wall, work)?;
        self.take_changes(changes);
        Ok(value)
    }

    /// Deletes the messages whose time is up. A flush does so too, but may not have run since a start or a sleep.
    pub fn erase_expired(&mut self, wall: WallTime) -> Result<()> {
        let is_due = |next: Option<WallTime>| next.is_some_and(|at| at <= wall);
        if is_due(self.next_expiry) {
            self.next_expiry = self.store.read(wall, |tx| tx.next_expiry())?;
        }
        while is_due(self.next_expiry) {
            self.next_expiry = self.write(wall, |tx| tx.erase_expired())?;
        }
        Ok(())
    }

    /// Connects, or hangs up.
    pub fn set_online(&mut self, now: Moment, online: bool) {
        self.stir().network.set_online(now, online);
    }

    /// Chooses when to fetch.
    pub fn set_receive(&mut self, receive: Receive) {
        self.stir().network.set_staying(receive != Receive::Manual);
        self.work.keeper.beat.is_staying = receive != Receive::Manual;
        self.work.reader.set_receive(&mut self.work.network, receive);
    }

    /// Whether it fetches unasked, and so is likely to be connected for a while.
    pub fn is_staying(&self) -> bool {
        self.work.keeper.beat.is_staying
    }

    /// Reads every mailbox to its end, with requests made from now on. See [`Engine::is_fetched`].
    pub fn fetch(&mut self, now: Moment) {
        self.hurry();
        self.work.gate.before_fetch();
        self.work.keeper.beat.is_fetch_asked = true;
        self.work.reader.fetch(now);
    }

    /// Has links and groups' requests tried again now, as for a person who has begun to wait.
    pub fn hurry(&mut self) {
        self.stir().network.hurry();
        self.work.keeper.hurry();
        self.work.keeper.wants_news = true;
        self.work.reader.hurry();
    }

    /// Has changes to groups and invitations tried again now.
    pub fn hurry_groups(&mut self) {
        self.stir().keeper.hurry();
    }

    /// Whether the last [`Engine::fetch`] is done, attachments aside. An error says why waiting will not help.
    pub fn is_fetched(&self) -> Result<bool> {
        self.check_health()?;
        Ok(self.work.keeper.is_fetched() && self.work.reader.is_fetched()?)
    }

    /// Whether the last [`Engine::fetch`] has yet to ask for the organisation's book.
    pub fn awaits_word_of_book(&self) -> bool {
        self.work.reader.herald.is_awaited()
    }

    /// Whether all that waits to be sent, changes to groups too, is saved or has been refused. An error says why waiting
    /// will not help.
    pub fn is_flushed(&self) -> Result<bool> {
        let is_flushed = self.work.keeper.is_flushed()
            && self.work.custodian.is_flushed()
            && self.store.read(self.wall, |tx| tx.outgoing().is_settled())?;
        if is_flushed { Ok(true) } else { self.check_health().map(|()| false) }
    }

    /// Drops from the device's own mailbox what it has fetched. See [`Engine::is_dropped`].
    pub fn drop_fetched(&mut self) {
        self.stir().network.hurry();
        self.work.gate.before_drop();
        self.work.keeper.before_drop();
        self.work.dropper.request();
    }

    /// Whether the last [`Engine::drop_fetched`] is done. An error says why waiting will not help.
    pub fn is_dropped(&self) -> Result<bool> {
        self.check_health()?;
        self.work.dropper.is_done()
    }

    /// Fails if guards are turning this worker away, or if the store has failed.
    pub fn check_health(&self) -> Result<()> {
        match &self.trouble {
            Some((_, Error::Damaged(what))) => Err(Error::Damaged(what.clone())),
            Some((_, error)) => Err(Error::Stalled(error.to_string())),
            None => self.work.network.refusal().map_or(Ok(()), Err),
        }
    }

    /// The read link, or else the send link, once a guard has let this worker in and there is a map. There is none while
    /// no relay answers.
    pub fn link(&self) -> Option<LinkReport> {
        Duty::GUARDS
            .into_iter()
            .find_map(|duty| self.link_for(duty))
            .filter(|_| !self.work.network.is_cut_off())
    }

    /// One of the two links.
    pub fn link_for(&self, duty: Duty) -> Option<LinkReport> {
        self.work.network.report(duty)
    }

    /// Rises as a slow dial gets on, while the worker waits in a line, and while a send guard is acknowledging a large request. That may be long before
    /// there is a link to report, or anything is saved.
    pub fn steps(&self) -> u64 {
        self.work.network.steps.count
    }

    /// Why dials have failed since a guard last let this worker in.
    pub fn obstacle(&self) -> Option<&Obstacle> {
        self.work.network.obstacle()
    }

    /// About how long is left, while this worker waits in a crowded read guard's line. Sends do not wait there.
    pub fn wait_in_line(&self, now: Moment) -> Option<Duration> {
        self.work.network.wait_in_line(now)
    }

    /// This worker's guards for reads and then for sends, each with the last one to have worked first.
    pub fn guards(&self) -> &[NodeId] {
        self.work.network.guards()
    }

    /// Whether the last link that worked was TCP, perhaps in an earlier process.
    pub fn used_tcp(&self) -> bool {
        self.work.network.used_tcp()
    }

    /// The pages that have come and wait for the worker's list: each one's mailbox, and the number before it.
    pub fn held_pages(&self) -> impl Iterator<Item = (swarmpost_base::MailboxId, u64)> {
        self.work.gate.held_pages()
    }

    /// The newest verified map.
    pub fn map(&self) -> &WorkerMap {
        self.work.network.map()
    }

    /// A number that changes whenever the store or the link has.
    pub fn revision(&self) -> u64 {
        self.revision
            + self.work.keeper.revision
            + self.work.reader.herald.revision
            + self.work.custodian.revision
            + self.store.own_version()
            + self.work.network.revision()
    }

    /// Takes one input. The work that it calls for waits for [`Engine::flush`].
    pub fn handle(&mut self, now: Moment, link: LinkId, input: Input) {
        if !matches!(input, Input::Status { .. } | Input::Echo) {
            self.stir();
        }
        self.work.network.handle(now, link, input);
    }

    /// Does what is due on the links, which needs no store. Call it before a flush, so that no probe waits for a disk.
    pub fn tick(&mut self, now: Moment, out: &mut Vec<Output>) {
        if self.due_at.take().is_some_and(|at| now - at > timing::LAG_MIN) {
            self.work.network.note_own_stall(now);
        }
        self.work.network.tick(now);
        self.work.network.take_outputs(out);
    }

    /// Does all that is due, and returns when there will be more.
    pub fn flush(&mut self, now: Now, out: &mut Vec<Output>) -> Option<Moment> {
        self.tick(now.moment, out);
        if self.trouble.as_ref().is_some_and(|(at, _)| *at <= now.moment) {
            self.try_room(now);
        }
        if now.moment >= self.rest_until && (now.moment >= self.work_at || self.work.network.has_news()) {
            match self.work_through(now, out) {
                Ok(()) => {
                    let expiry = self
                        .next_expiry
                        .map(|at| now.moment + Duration::from_millis(at.0.saturating_sub(now.wall.0)));
                    self.work_at = expiry.into_iter().fold(self.work.next_timer(now.moment), Moment::min);
                }
                Err(error) => self.fail(now.moment, error),
            }
            self.tick(now.moment, out);
        }
        out.extend(self.events.drain(..).map(Output::Event));
        let work_at = if self.work.network.has_news() { now.moment } else { self.work_at };
        let others = self.work.network.next_timer(now.moment).into_iter();
        let next = others
            .chain(self.trouble.as_ref().map(|(at, _)| *at))
            .chain([work_at.max(self.rest_until)])
            .min();
        self.due_at = next.map(|at| at.max(now.moment));
        next
    }

    fn stir(&mut self) -> &mut Work {
        self.work_at = Moment::default();
        &mut self.work
    }

    /// Nothing of the failed transaction may leave, and all that is in memory may be ahead of the store.
    fn fail(&mut self, now: Moment, error: Error) {
        let (lost_bytes, paid_at) = self.stir().forget(now);
        self.work.room_needed = self.work.room_needed.max(Some((2 * lost_bytes).min(ROOM_BYTES_MAX)));
        self.rest_until = paid_at.max(now + REST);
        self.events.push(Event::Trouble(error.to_string()));
        self.trouble = Some((self.rest_until, error));
        self.revision += 1;
    }

    /// A write of its own costs the link nothing, where fetching the same mail again would.
    fn try_room(&mut self, now: Now) {
        let mut sizes = self.work.room_needed.into_iter().chain([0]);
        match sizes.try_for_each(|bytes| self.write(now.wall, |tx| tx.set_setting(ROOM, &vec![0u8; bytes]))) {
            Ok(()) => (self.trouble, self.work.room_needed, self.revision) = (None, None, self.revision + 1),
            Err(error) => self.trouble = Some((now.moment + REST, error)),
        }
    }

    fn work_through(&mut self, now: Now, out: &mut Vec<Output>) -> Result<()> {
        self.wall = now.wall;
        loop {
            let work = |tx: &Tx| self.work.run(tx, now.moment).and_then(|()| tx.erase_expired());
            let (next_expiry, changes) = self.store.write(now.wall, work)?;
            self.next_expiry = next_expiry;
            self.work.network.note_commit();
            self.work.network.take_outputs(out);
            let again = changes.mailboxes
                || changes.downloads
                || changes.invite
                || changes.groups
                || !changes.outbox.is_empty();
            self.take_changes(changes);
            if !again {
                return Ok(());
            }
        }
    }

    fn take_changes(&mut self, changes: Changes) {
        self.stir();
        self.events.extend(changes.events);
        changes.outbox.into_iter().for_each(|mailbox| self.work.sender.wake(mailbox));
        if changes.groups {
            self.work.keeper.wake();
        }
        self.work.sender.stale |= changes.retry;
        self.work.reader.stale |= changes.mailboxes;
        self.work.downloads.stale |= changes.downloads;
        self.work.network.invite_stale |= changes.invite;
    }
}

impl Work {
    fn run(&mut self, tx: &Tx, now: Moment) -> Result<()> {
        let Self {
            network,
            reader,
            sender,
            downloads,
            dropper,
            gate,
            keeper,
            custodian,
            driver,
            room_needed,
        } = self;
        network.load_needs(tx, now)?;
        network.save(tx)?;
        custodian.follow_map(tx, network)?;
        while let Some((owner, report)) = network.next_report() {
            custodian.overhear(tx, network, now, owner, &report)?;
            match owner {
                Owner::Sender(job) => sender.hear(tx, network, now, job, report)?,
                Owner::Reader(mailbox) if gate.is_shut() => gate.hold(mailbox, report),
                Owner::Reader(mailbox) => reader.hear(tx, network, now, mailbox, report)?,
                Owner::Downloads(job) => downloads.hear(tx, network, now, job, report)?,
                Owner::Keeper(name) => keeper.hear(tx, network, now, name, report)?,
                Owner::Custodian(shard) => custodian.hear(tx, network, now, shard, report)?,
                Owner::Courier => driver.hear(network, now, report),
                Owner::Dropper => dropper.hear(tx, network, now, report)?,
            }
        }
        gate.advance(tx, network, reader, now)?;
        let retries = reader.retries().chain(sender.retries()).chain(downloads.retries());
        network.review(retries.chain(keeper.retries()).chain(custodian.retries()).chain([dropper.retry()]));
        // In this order, so that the small requests that start a download are ahead of any upload.
        let may_fetch = room_needed.is_none();
        if may_fetch {
            reader.advance(tx, network, now)?;
        }
        if !gate.is_shut() {
            dropper.advance(tx, network, keeper, now)?;
        }
        custodian.advance(tx, network, now)?;
        if may_fetch {
            downloads.advance(tx, network, now)?;
        }
        sender.is_paused = keeper.holds_mail(tx)?;
        sender.advance(tx, network, reader, now)?;
        keeper.advance(tx, network, reader, now, sender.is_sending_heads())?;
        driver.advance(tx, network, now);
        if dropper.awaits_list && !gate.is_shut() {
            // The keeper may just have found that nothing is left to write.
            dropper.advance(tx, network, keeper, now)?;
        }
        Ok(())
    }

    fn forget(&mut self, now: Moment) -> (usize, Moment) {
        self.reader.forget(now);
        self.dropper.forget();
        self.gate.forget();
        self.keeper.forget();
        self.custodian.forget();
        self.driver.forget(now);
        (self.sender, self.downloads) = (Sender::new(), Downloads::new());
        self.network.forget_requests(now)
    }

    /// Some work falls due by the calendar, so there is always a next time.
    fn next_timer(&self, now: Moment) -> Moment {
        // A job that is due but has no link, or no room, goes when an input brings one.
        let jobs = self
            .sender
            .timers()
            .chain(self.downloads.timers())
            .chain(self.dropper.timer())
            .chain(self.gate.timers())
            .chain(self.keeper.timers())
            .chain(self.custodian.timers())
            .chain(self.driver.timers())
            .filter(|&at| at > now);
        let reads = self.reader.timers(&self.network).filter(|_| self.room_needed.is_none());
        jobs.chain(reads).fold(now + 10 * TRY_GAP_MAX, Moment::min).max(now)
    }
}
