//! Gives the engine real links and clocks.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use swarmpost_base::{Moment, Now};
use swarmpost_core::{Context, Core, Kind, Request};
use swarmpost_link::GuardEvent;
use swarmpost_map::Duty;
use swarmpost_wire::link::LinkId;
use tokio::sync::{Notify, broadcast, mpsc, watch};

use crate::engine::{Engine, Output};
use crate::routing::Direct;
use crate::sharing::Sharing;
use crate::transfer_lock::{Backlog, TransferLock};
use crate::{Error, Event, GuardLinks, Observer, Options, Result, Tx, Usage, WallClock};

/// The data used is recorded this often while it is worth a write, and otherwise seldom.
const USAGE_INTERVAL: Duration = Duration::from_secs(5);
const IDLE_USAGE_INTERVAL: Duration = Duration::from_secs(600);
const USAGE_BYTES_MIN: u64 = 2048;
/// The runtime's timers stop while the device sleeps, so one that fell due meanwhile is at most this late.
const IDLE_WAIT: Duration = Duration::from_secs(60);
/// Link events that may wait, and so the most that one transaction takes in.
const INBOX_EVENTS: usize = 32;
const BROADCAST_EVENTS: usize = 1024;

/// The clock that counts sleep, so that a device which wakes knows that its polls are due and its links stale.
#[cfg(any(target_os = "linux", target_os = "android"))]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const CLOCK: ClockId = ClockId::Monotonic;

type Inbox = mpsc::Receiver<(LinkId, GuardEvent)>;

/// The instant of a [`Moment`] in this process's events.
pub fn instant_of(at: Moment) -> Instant {
    let (now, instant) = (moment(), Instant::now());
    instant.checked_sub(now - at).unwrap_or(instant) + (at - now)
}

pub(crate) fn moment() -> Moment {
    Moment::default() + Duration::try_from(clock_gettime(CLOCK)).unwrap_or_default()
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
    pub core: Core,
    links: GuardLinks,
    sharing: Option<Sharing>,
    foreign_version: i64,
    online: bool,
    /// With the version of the map that it was worked out for.
    direct: Option<(u64, Direct)>,
    stopped: bool,
    wall_clock: WallClock,
    observer: Option<Observer>,
    events: Option<broadcast::Sender<Event>>,
    changes: watch::Sender<()>,
    revision: u64,
    usage_recorded: (u64, u64),
    usage_recorded_at: Moment,
}

impl Driver {
    pub(crate) fn new(mut core: Core, sharing: Option<Sharing>, options: Options) -> Result<(Self, Inbox)> {
        let engine = &mut core.engine;
        engine.set_receive(options.receive);
        engine.set_transfers(sharing.is_none());
        if engine.used_tcp() {
            options.dialer.expect_tcp();
        }
        let foreign_version = engine.store().foreign_version()?;
        let (link_events, inbox) = mpsc::channel(INBOX_EVENTS);
        let mut driver = Self {
            core,
            usage_recorded: options.dialer.bytes(),
            direct: None,
            links: GuardLinks::new(options.dialer, link_events),
            sharing,
            foreign_version,
            online: false,
            stopped: false,
            wall_clock: options.wall_clock,
            observer: options.observer,
            events: None,
            changes: watch::Sender::new(()),
            revision: 0,
            usage_recorded_at: moment(),
        };
        // Even offline, taking the lock for one step settles the attempts that a dead process left open.
        driver.with_lock(|lock, _| lock.try_take());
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
        self.core.set_online(moment(), online);
        if !online {
            self.step(Vec::new());
        }
    }

    /// Ends all work at once, as a crash would.
    pub(crate) fn stop(&mut self) {
        self.stopped = true;
        self.links.close_all();
    }

    /// Runs the engine once, and returns when to run it again.
    fn step(&mut self, events: Vec<(LinkId, GuardEvent)>) -> Moment {
        let now = self.now();
        if self.stopped {
            return now.moment + IDLE_WAIT;
        }
        self.watch_others(now);
        for (link, event) in events {
            self.core.engine.handle(now.moment, link, GuardLinks::input(event));
        }
        self.links.statuses().for_each(|(link, status)| self.core.engine.handle(now.moment, link, status));
        let mut outputs = Vec::new();
        self.core.engine.tick(now.moment, &mut outputs);
        outputs.drain(..).for_each(|output| self.act(output));
        self.record_usage(now);
        let next = self.core.engine.flush(now, &mut outputs);
        outputs.into_iter().for_each(|output| self.act(output));
        if !self.online {
            self.with_lock(|lock, _| lock.release());
        }
        if std::mem::replace(&mut self.revision, self.core.engine.revision()) != self.revision {
            self.changes.send_replace(());
        }
        let look = self.sharing.as_mut().map(|sharing| sharing.next_look(now.moment));
        next.into_iter().chain(look).fold(now.moment + IDLE_WAIT, Moment::min)
    }

    fn act(&mut self, output: Output) {
        let Some(event) = self.links.act(output) else { return };
        self.core.hear(&event);
        if let Some(observer) = &self.observer {
            observer(&event);
        }
        if let Some(events) = &self.events {
            events.send(event).ok();
        }
    }

    fn watch_others(&mut self, now: Now) {
        self.announce_route();
        if self.online {
            self.with_lock(|lock, engine| {
                let backlog = || engine.store().read(now.wall, backlog).unwrap_or(Backlog::Nothing);
                // A holder that can only read, or whose store is gone, must not say that it is at work.
                let can_send = || {
                    let waiting =
                        engine.store().read(now.wall, |tx| Ok::<_, Error>(tx.tables().outbox().count()?));
                    waiting.is_ok_and(|waiting| waiting == 0 || engine.link_for(Duty::Send).is_some())
                };
                let is_able = engine.link().is_some() && (!(lock.is_held() && lock.is_asked()) || can_send());
                lock.contend(now.moment, is_able, backlog);
            });
        }
        if self.sharing.is_some()
            && let Ok(version) = self.core.engine.store().foreign_version()
            && std::mem::replace(&mut self.foreign_version, version) != version
        {
            self.core.engine.reload();
        }
    }

    fn announce_route(&mut self) {
        let direct = if self.online { self.direct() } else { Direct::None };
        if let Some(sharing) = &mut self.sharing {
            sharing.routing.announce(direct);
        }
    }

    fn direct(&mut self) -> Direct {
        let (dialer, map) = (self.links.dialer(), self.core.engine.map());
        if !dialer.uses_proxy() {
            return Direct::All;
        }
        if self.direct.is_none_or(|(version, _)| version != map.version())
            && let Ok(invite) = self.core.engine.store().read(self.now().wall, |tx| tx.invite())
        {
            self.direct = Some((map.version(), Direct::of(dialer, map, &invite)));
        }
        self.direct.map_or(Direct::None, |(_, direct)| direct)
    }

    /// Tells the engine if `act` has taken the lock or lost it.
    fn with_lock(&mut self, act: impl FnOnce(&mut TransferLock, &Engine)) {
        let Some(Sharing { lock, .. }) = &mut self.sharing else { return };
        let was_held = lock.is_held();
        act(lock, &self.core.engine);
        if lock.is_held() != was_held {
            self.core.engine.set_transfers(!was_held);
        }
    }

    pub(crate) fn write<T, E: From<Error>>(
        &mut self,
        work: impl FnOnce(&Tx) -> Result<T, E>,
    ) -> Result<T, E> {
        self.core.write(self.now().wall, work)
    }

    /// With a proxy, this queues nothing that another process would send or fetch without one.
    pub(crate) fn call<R: Request>(&mut self, request: R) -> Result<R::Answer> {
        let mut may_queue = true;
        if R::KIND == Kind::Command {
            // This process must not take a lock of its own, from before its map changed, for another's.
            self.announce_route();
            let direct = self.direct();
            may_queue = !self.sharing.as_ref().is_some_and(|others| others.routing.would_go_round(direct));
        }
        let context = Context { now: self.now(), key: None, may_queue };
        request.carry_out(&mut self.core, &context)
    }

    fn record_usage(&mut self, now: Now) {
        let (sent, received) = self.links.bytes();
        let more = Usage {
            sent_bytes: sent - self.usage_recorded.0,
            received_bytes: received - self.usage_recorded.1,
        };
        let interval = match more.sent_bytes + more.received_bytes {
            0 => return,
            _ if !self.online => Duration::ZERO,
            1..USAGE_BYTES_MIN => IDLE_USAGE_INTERVAL,
            _ => USAGE_INTERVAL,
        };
        if now.moment < self.usage_recorded_at + interval {
            return;
        }
        self.usage_recorded_at = now.moment;
        if self.core.engine.write(now.wall, |tx| tx.add_usage(more)).is_ok() {
            self.usage_recorded = (sent, received);
        }
    }
}

fn backlog(tx: &Tx) -> Result<Backlog> {
    let outbox = tx.tables().outbox();
    Ok(if outbox.rows(1)?.is_empty() && tx.downloading().is_done()? {
        Backlog::Nothing
    } else if outbox.attempting()?.is_empty() {
        Backlog::Waiting
    } else {
        Backlog::InFlight
    })
}
