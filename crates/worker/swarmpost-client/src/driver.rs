//! Gives the engine real links and clocks.

use std::time::{Duration, Instant};

use swarmpost_base::{Moment, Now};
use swarmpost_core::{Call, Core, UsageMeter, Value, feed::Mark};
use swarmpost_link::GuardEvent;
use swarmpost_map::Duty;
use swarmpost_wire::link::LinkId;
use tokio::sync::{broadcast, mpsc, watch};

use crate::engine::Output;
use crate::owner::{CallerId, Callers};
use crate::printed::{MARKS_MAX, MarkFile};
use crate::trial::Trial;
use crate::{Error, Event, GuardLinks, Observer, Options, Result, WallClock};

/// The runtime's timers stop while the device sleeps, so one that fell due meanwhile is at most this late.
const IDLE_WAIT: Duration = Duration::from_secs(60);
/// Link events that may wait, and so the most that one transaction takes in.
pub(crate) const INBOX_EVENTS: usize = 32;
const BROADCAST_EVENTS: usize = 1024;

pub(crate) type Inbox = mpsc::Receiver<(LinkId, GuardEvent)>;

/// The instant of a [`Moment`] in this process's events.
pub fn instant_of(at: Moment) -> Instant {
    let (now, instant) = (moment(), Instant::now());
    instant.checked_sub(now - at).unwrap_or(instant) + (at - now)
}

pub(crate) fn moment() -> Moment {
    Moment::default() + swarmpost_system::uptime()
}

pub(crate) struct Driver {
    pub core: Core,
    links: GuardLinks,
    pub callers: Callers,
    marks: Option<MarkFile>,
    trial: Trial,
    online: bool,
    wall_clock: WallClock,
    observer: Option<Observer>,
    pub events: Option<broadcast::Sender<Event>>,
    /// Tells it from the next of its host, which must hear nothing of its links.
    pub id: u64,
    changes: watch::Sender<()>,
    revision: u64,
    usage: UsageMeter,
}

impl Drop for Driver {
    fn drop(&mut self) {
        let now = self.now();
        self.trial.call_off(&mut self.core, now);
    }
}

impl Driver {
    pub(crate) fn new(
        mut core: Core,
        options: Options,
        callers: Callers,
        mut marks: Option<MarkFile>,
        changes: watch::Sender<()>,
    ) -> (Self, Inbox) {
        core.printed = marks.as_mut().map(MarkFile::read).unwrap_or_default();
        core.engine.store().trials.take_over();
        if core.engine.used_tcp() {
            options.dialer.expect_tcp();
        }

        let (link_events, inbox) = mpsc::channel(INBOX_EVENTS);
        let mut driver = Self {
            core,
            usage: UsageMeter::new(options.dialer.bytes(), moment()),
            links: GuardLinks::new(options.dialer, link_events),
            callers,
            marks,
            trial: Trial::default(),
            online: false,
            wall_clock: options.wall_clock,
            observer: options.observer,
            events: None,
            id: rand::random(),
            changes,
            revision: 0,
        };
        driver.follow_choice_of_tcp();
        driver.follow_callers();
        if !driver.online {
            // That settles the attempts which a dead owner left open.
            driver.step(Vec::new());
        }
        (driver, inbox)
    }

    pub(crate) fn now(&self) -> Now {
        Now::new(moment(), (self.wall_clock)())
    }

    pub(crate) fn subscribe(&mut self) -> broadcast::Receiver<Event> {
        self.events.get_or_insert_with(|| broadcast::Sender::new(BROADCAST_EVENTS)).subscribe()
    }

    pub(crate) fn is_to_end(&self) -> bool {
        self.callers.ends_at().is_some_and(|at| at <= moment())
    }

    /// Connects or hangs up, after callers have come, gone or changed their wishes.
    pub(crate) fn follow_callers(&mut self) {
        self.store_marks();
        let receive = self.callers.receive().filter(|_| !self.is_to_end());
        receive.into_iter().for_each(|receive| self.core.engine.set_receive(receive));
        if std::mem::replace(&mut self.online, receive.is_some()) != self.online {
            self.core.set_online(moment(), self.online);
            if !self.online {
                self.step(Vec::new());
            }
        }
    }

    pub(crate) fn with_core<T>(&mut self, work: impl FnOnce(&mut Core, Now) -> T) -> T {
        let now = self.now();
        let value = work(&mut self.core, now);
        if let Some(file) = self.marks.as_mut().filter(|file| file.count != self.core.printed.len())
            && let Err(error) = file.write(&self.core.printed)
        {
            tracing::debug!(%error, "a crash now would have the last lines printed again");
        }
        value
    }

    pub(crate) fn call(&mut self, caller: CallerId, call: Call) -> Result<Value> {
        if self.callers.is_barred(caller) {
            return Err(Error::RoundProxy);
        }
        let is_query = call.is_query();
        let may_queue = is_query || self.callers.may_queue(caller);
        let value = self.with_core(|core, now| core.call(now, may_queue, call));
        if !is_query {
            self.follow_choice_of_tcp();
        }
        value
    }

    fn follow_choice_of_tcp(&self) {
        if let Ok(is_tcp_only) = self.core.engine.store().read(self.now().wall, |tx| tx.tcp_only()) {
            self.links.dialer().set_tcp_only(is_tcp_only);
        }
    }

    /// It serves only `doctor`, so a failed write is let go.
    fn record_interference(&mut self, now: Now) {
        let seen = self.links.dialer().take_interference();
        if seen != Default::default() {
            self.core.engine.write(now.wall, |tx| tx.note_interference(seen)).ok();
        }
    }

    /// Fails if there is no room for the marks of what would be printed.
    pub(crate) fn take_turn(&mut self, caller: CallerId) -> Result<bool> {
        self.marks.as_mut().map_or(Ok(()), |file| file.write(&self.core.printed))?;
        Ok(self.callers.take_turn(caller, moment()))
    }

    pub(crate) fn note_printed(&mut self, mark: Mark) {
        if self.core.printed.len() == MARKS_MAX {
            self.store_marks();
        }
        self.with_core(|core, _| core.printed.push(mark));
    }

    /// If that fails, they stay in their file.
    pub(crate) fn store_marks(&mut self) {
        self.with_core(|core, now| core.store_printed(now.wall)).ok();
    }

    /// Runs the engine once, and returns when to run it again.
    pub(crate) fn step(&mut self, events: Vec<(LinkId, GuardEvent)>) -> Moment {
        let now = self.now();

        for (link, event) in events {
            self.core.engine.handle(now.moment, link, GuardLinks::input(event));
        }
        self.links.statuses().for_each(|(link, status)| self.core.engine.handle(now.moment, link, status));
        let mut outputs = Vec::new();
        self.core.engine.tick(now.moment, &mut outputs);
        outputs.drain(..).for_each(|output| self.act(output));
        self.record_interference(now);
        self.usage.record(&mut self.core, now, self.links.bytes(), self.online);
        let next = self.core.engine.flush(now, &mut outputs);
        outputs.into_iter().for_each(|output| self.act(output));
        let trial = self.trial.advance(&mut self.core, now);
        self.callers.note_links(now.moment, || do_links_work(&self.core, now));
        if std::mem::replace(&mut self.revision, self.core.revision()) != self.revision {
            self.changes.send_replace(());
        }

        next.into_iter().chain(trial).chain(self.callers.ends_at()).fold(now.moment + IDLE_WAIT, Moment::min)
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
}

fn do_links_work(core: &Core, now: Now) -> bool {
    let waiting = || core.engine.store().read(now.wall, |tx| Ok::<_, Error>(tx.tables().outbox().count()?));
    core.engine.link().is_some() && (core.engine.link_for(Duty::Send).is_some() || matches!(waiting(), Ok(0)))
}
