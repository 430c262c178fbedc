//! Gives the engine real links and clocks, and shares a home with other processes.
//!
//! Any process may read mailboxes. Only the holder of the home's lock sends the outbox and downloads attachments, so
//! that no large body crosses the link twice. The others see its work in the store, and take over when it leaves.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use swarmpost_base::{Moment, Now};
use swarmpost_link::{Dialer, GuardEvent, GuardLink, LinkStatus};
use swarmpost_wire::link::LinkId;
use tokio::sync::{Notify, broadcast, mpsc, watch};

use crate::engine::{Engine, Input, Output};
use crate::{Event, Observer, Options, Result, Usage, WallClock};

/// How often to look for other processes' commits, and for the lock.
const SHARE_INTERVAL: Duration = Duration::from_millis(50);
const USAGE_INTERVAL: Duration = Duration::from_secs(5);
const IDLE_WAIT: Duration = Duration::from_secs(3600);
/// Link events that may wait, and so the most that one transaction takes in.
const INBOX_EVENTS: usize = 32;
const BROADCAST_EVENTS: usize = 1024;

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

type Inbox = mpsc::Receiver<(LinkId, GuardEvent)>;

/// The instant of a [`Moment`] in this process's events.
pub fn instant_of(moment: Moment) -> Instant {
    *EPOCH + Duration::from_micros(moment.0)
}

pub(crate) fn moment() -> Moment {
    Moment::default() + EPOCH.elapsed()
}

/// A panic in a caller's transaction rolls it back, and leaves the driver sound.
pub(crate) fn lock(driver: &Mutex<Driver>) -> MutexGuard<'_, Driver> {
    driver.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) async fn run(driver: Weak<Mutex<Driver>>, mut inbox: Inbox, wake: Arc<Notify>) {
    let mut events = Vec::new();
    while let Some(next) = driver.upgrade().map(|driver| lock(&driver).step(std::mem::take(&mut events))) {
        tokio::select! {
            _ = inbox.recv_many(&mut events, INBOX_EVENTS) => {}
            () = wake.notified() => {}
            () = tokio::time::sleep_until(instant_of(next).into()) => {}
        }
    }
}

pub(crate) struct Driver {
    pub engine: Engine,
    dialer: Dialer,
    links: BTreeMap<LinkId, GuardLink>,
    link_events: mpsc::Sender<(LinkId, GuardEvent)>,
    sharing: Option<Sharing>,
    online: bool,
    stopped: bool,
    wall_clock: WallClock,
    observer: Option<Observer>,
    events: Option<broadcast::Sender<Event>>,
    changes: watch::Sender<()>,
    revision: u64,
    usage_recorded: (u64, u64),
    usage_due: Moment,
}

struct Sharing {
    lock: File,
    held: bool,
    foreign_version: i64,
}

impl Driver {
    pub(crate) fn new(mut engine: Engine, lock: Option<File>, options: Options) -> Result<(Self, Inbox)> {
        engine.set_receive(options.receive);
        engine.set_transfers(lock.is_none());
        if engine.used_tcp() {
            options.dialer.expect_tcp();
        }
        let foreign_version = engine.store().foreign_version()?;
        let (link_events, inbox) = mpsc::channel(INBOX_EVENTS);
        let mut driver = Self {
            engine,
            usage_recorded: options.dialer.bytes(),
            dialer: options.dialer,
            links: BTreeMap::new(),
            link_events,
            sharing: lock.map(|lock| Sharing { lock, held: false, foreign_version }),
            online: false,
            stopped: false,
            wall_clock: options.wall_clock,
            observer: options.observer,
            events: None,
            changes: watch::Sender::new(()),
            revision: 0,
            usage_due: moment() + USAGE_INTERVAL,
        };
        // Even offline, taking the lock for one step settles the attempts that a dead process left open.
        driver.take_lock();
        driver.set_online(options.online);
        Ok((driver, inbox))
    }

    pub(crate) fn now(&self) -> Now {
        Now::new(moment(), (self.wall_clock)())
    }

    pub(crate) fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    pub(crate) fn subscribe(&mut self) -> broadcast::Receiver<Event> {
        self.events.get_or_insert_with(|| broadcast::Sender::new(BROADCAST_EVENTS)).subscribe()
    }

    pub(crate) fn set_online(&mut self, online: bool) {
        self.online = online;
        self.engine.set_online(moment(), online);
        if !online {
            self.usage_due = Moment::default();
            self.step(Vec::new());
        }
    }

    /// Ends all work at once, as a crash would.
    pub(crate) fn stop(&mut self) {
        self.stopped = true;
        self.links.clear();
    }

    /// Runs the engine once, and returns when to run it again.
    fn step(&mut self, events: Vec<(LinkId, GuardEvent)>) -> Moment {
        let now = self.now();
        if self.stopped {
            return now.moment + IDLE_WAIT;
        }
        self.watch_others();
        for (link, event) in events {
            self.engine.handle(now.moment, link, input(event));
        }
        for (&id, link) in &self.links {
            let LinkStatus { rtt, silent_for, bytes_received: received_bytes, is_tcp: tcp, .. } =
                link.status();
            self.engine.handle(now.moment, id, Input::Status { rtt, silent_for, received_bytes, tcp });
        }
        self.record_usage(now);
        let mut outputs = Vec::new();
        let next = self.engine.flush(now, &mut outputs);
        outputs.into_iter().for_each(|output| self.act(output));
        if !self.online {
            self.release_lock();
        }
        if std::mem::replace(&mut self.revision, self.engine.revision()) != self.revision {
            self.changes.send_replace(());
        }
        let longest = now.moment + if self.sharing.is_some() { SHARE_INTERVAL } else { IDLE_WAIT };
        next.map_or(longest, |next| next.min(longest))
    }

    fn act(&mut self, output: Output) {
        match output {
            Output::Dial { link, target, hello } => {
                self.links.insert(link, self.dialer.dial(link, target, hello, self.link_events.clone()));
            }
            Output::Probe { link } => self.links.get(&link).into_iter().for_each(GuardLink::probe),
            Output::Open { link, stream, onion } => {
                if let Some(link) = self.links.get(&link) {
                    link.open(stream, onion);
                }
            }
            Output::Cancel { link, stream } => {
                if let Some(link) = self.links.get(&link) {
                    link.cancel(stream);
                }
            }
            Output::Close { link } => drop(self.links.remove(&link)),
            Output::Event(event) => {
                if let Some(observer) = &self.observer {
                    observer(&event);
                }
                if let Some(events) = &self.events {
                    events.send(event).ok();
                }
            }
        }
    }

    fn watch_others(&mut self) {
        if self.online {
            self.take_lock();
        }
        if let Some(sharing) = &mut self.sharing
            && let Ok(version) = self.engine.store().foreign_version()
            && std::mem::replace(&mut sharing.foreign_version, version) != version
        {
            self.engine.reload();
        }
    }

    fn take_lock(&mut self) {
        if let Some(sharing) = &mut self.sharing
            && !sharing.held
            && sharing.lock.try_lock().is_ok()
        {
            sharing.held = true;
            self.engine.set_transfers(true);
        }
    }

    fn release_lock(&mut self) {
        if let Some(sharing) = &mut self.sharing
            && sharing.held
            && sharing.lock.unlock().is_ok()
        {
            sharing.held = false;
            self.engine.set_transfers(false);
        }
    }

    fn record_usage(&mut self, now: Now) {
        let (sent, received) = self.dialer.bytes();
        if now.moment < self.usage_due || (sent, received) == self.usage_recorded {
            return;
        }
        self.usage_due = now.moment + USAGE_INTERVAL;
        let more = Usage {
            sent_bytes: sent - self.usage_recorded.0,
            received_bytes: received - self.usage_recorded.1,
        };
        if self.engine.write(now.wall, |tx| tx.add_usage(more)).is_ok() {
            self.usage_recorded = (sent, received);
        }
    }
}

fn input(event: GuardEvent) -> Input {
    match event {
        GuardEvent::Up { rtt } => Input::Up { rtt },
        GuardEvent::Notice(notice) => Input::Notice(notice),
        GuardEvent::Delivered(stream) => Input::Delivered(stream),
        GuardEvent::Down(stream, down) => Input::Down(stream, down),
        GuardEvent::Echo => Input::Echo,
        GuardEvent::Closed(obstacle) => {
            tracing::debug!(%obstacle, "a link to a guard ended");
            Input::Closed(obstacle)
        }
    }
}
