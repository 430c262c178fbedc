//! A core in this process, with the task that drives it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use swarmpost_base::system_random;
use swarmpost_core::{Core, Value, encode};
use swarmpost_map::WorkerMap;
use tokio::runtime;
use tokio::sync::{Notify, watch};

use crate::driver::{Driver, INBOX_EVENTS, Inbox, instant_of, moment};
use crate::engine::{Engine, Settings};
use crate::home::has_key;
use crate::owner::{self, CallerId, Callers, Order, Ownership};
use crate::printed::MarkFile;
use crate::{Error, Home, Options, Result, Store};

/// How often a deposed program tries to take its home back from another.
const RETURN_GAP: Duration = Duration::from_secs(5);

pub(crate) struct Host {
    state: Mutex<State>,
    this: Weak<Self>,
    /// With what it was opened.
    home: Option<(Home, Options, runtime::Handle)>,
    wake: Arc<Notify>,
    /// Signals each change to the store or the links, and the closing.
    pub changes: watch::Sender<()>,
    /// Has a receiver for each caller that is connected.
    pub attended: watch::Sender<()>,
}

enum State {
    /// In this order, so that the store is closed before another process can own it.
    Open {
        driver: Box<Driver>,
        ownership: Option<Ownership>,
    },
    Ended {
        map: WorkerMap,
        is_replaced: bool,
    },
}

impl Host {
    pub(crate) fn open(
        home: &Home,
        options: Options,
        callers: Callers,
        ownership: Option<Ownership>,
    ) -> Result<Arc<Self>> {
        let store = home.store(options.store_mode)?;
        let marks = ownership.is_some().then(|| MarkFile::of(home.path()));
        Self::start(store, Some(home.with_whole_path()?), options, callers, marks, ownership)
    }

    pub(crate) fn in_memory(store: Store, options: Options, callers: Callers) -> Result<Arc<Self>> {
        Self::start(store, None, options, callers, None, None)
    }

    fn start(
        store: Store,
        home: Option<Home>,
        mut options: Options,
        callers: Callers,
        marks: Option<MarkFile>,
        ownership: Option<Ownership>,
    ) -> Result<Arc<Self>> {
        let core = core_of(store, &options, home.is_some())?;
        options.map = None;
        let home = home.map(|home| (home, options.clone(), runtime::Handle::current()));
        let (changes, attended) = (watch::Sender::new(()), watch::Sender::new(()));
        let (driver, inbox) = Driver::new(core, options, callers, marks, changes.clone());
        let (id, state) = (driver.id, Mutex::new(State::Open { driver: Box::new(driver), ownership }));
        let host = Arc::new_cyclic(|this| Self {
            state,
            this: this.clone(),
            home,
            wake: Arc::default(),
            changes,
            attended,
        });
        tokio::spawn(drive(Arc::downgrade(&host), id, inbox, host.wake.clone()));
        Ok(host)
    }

    /// A panic in a program's transaction rolls that back, and leaves the driver sound.
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// For work that gives the engine nothing to do.
    pub(crate) fn look<T>(&self, work: impl FnOnce(&mut Driver) -> T) -> Result<T> {
        let state = &mut *self.state();
        self.take_home_back(state)?;
        let driver = match state {
            State::Open { driver, .. } => driver,
            State::Ended { is_replaced: false, .. } => return Err(Error::Closed),
            State::Ended { is_replaced: true, .. } => return Err(Error::Replaced),
        };
        let value = work(driver);
        if driver.is_to_end() {
            self.end(state, false);
        }
        Ok(value)
    }

    /// Starts afresh if this owner was deposed while it was frozen. Its engine would settle attempts that another has made again.
    fn take_home_back(&self, state: &mut State) -> Result<()> {
        let (State::Open { driver, ownership: Some(ownership) }, Some((home, options, runtime))) =
            (&mut *state, &self.home)
        else {
            return Ok(());
        };
        if !ownership.reign.is_over() || is_replaced(driver) {
            return Ok(());
        }
        let Some((callers, host)) = driver.callers.of_program_alone().zip(self.this.upgrade()) else {
            *state = State::Ended { map: driver.core.engine.map().clone(), is_replaced: false };
            self.changes.send_replace(());
            return Ok(());
        };
        let _runtime = runtime.enter();
        owner::take_back(home, host, |taken| {
            let core = core_of(home.for_owner().store(options.store_mode)?, options, true)?;
            let marks = Some(MarkFile::of(home.path()));
            let (mut new, inbox) = Driver::new(core, options.clone(), callers, marks, self.changes.clone());
            new.events = driver.events.take();
            tokio::spawn(drive(self.this.clone(), new.id, inbox, self.wake.clone()));
            (**driver, *ownership) = (new, taken);
            self.changes.send_replace(());
            Ok(())
        })
    }

    pub(crate) fn with_driver<T>(&self, work: impl FnOnce(&mut Driver) -> T) -> Result<T> {
        self.look(work).inspect(|_| self.wake.notify_one())
    }

    pub(crate) fn with_callers<T>(&self, change: impl FnOnce(&mut Callers) -> T) -> Result<T> {
        self.with_driver(|driver| {
            let value = change(&mut driver.callers);
            driver.follow_callers();
            value
        })
    }

    pub(crate) fn obey(&self, caller: CallerId, order: Order) -> Result<Value> {
        if caller != CallerId::FIRST && !self.look(|driver| driver.callers.has(caller))? {
            return Err(Error::Closed);
        }
        match order {
            Order::Call(call) if call.is_query() => return self.look(|driver| driver.call(caller, call))?,
            Order::Call(call) => return self.with_driver(|driver| driver.call(caller, call))?,
            Order::TakeTurn => return encode(&self.look(|driver| driver.take_turn(caller))??),
            Order::EndTurn => self.look(|driver| driver.callers.end_turn(caller))?,
            Order::Printed(mark) => self.look(|driver| driver.note_printed(mark))?,
            Order::Wish(wish) => {
                self.with_callers(|callers| callers.change_wish(caller, |old| *old = wish))?
            }
            Order::RenewIdentity(identity, hash) => self.look(|driver| {
                if self.home.as_ref().zip(hash).is_some_and(|((home, ..), hash)| has_key(home.path(), hash)) {
                    driver.core.engine.store_mut().renew_identity(*identity)
                }
            })?,
            Order::Ping | Order::Leave => {}
        }
        // A wish may have ended this owner.
        self.look(|_| Value::Null)
    }

    pub(crate) fn map(&self) -> WorkerMap {
        match &*self.state() {
            State::Open { driver, .. } => driver.core.engine.map().clone(),
            State::Ended { map, .. } => map.clone(),
        }
    }

    pub(crate) fn is_open(&self) -> bool {
        matches!(*self.state(), State::Open { .. })
    }

    pub(crate) fn is_replaced(&self) -> bool {
        matches!(*self.state(), State::Ended { is_replaced: true, .. })
    }

    /// Gives the home up if a backup has taken the store's place.
    pub(crate) fn check_in_place(&self) {
        if let Ok(true) = self.look(|driver| is_replaced(driver)) {
            self.end(&mut self.state(), true);
        }
    }

    /// The store is closed by the time that this returns.
    pub(crate) fn close(&self) {
        self.end(&mut self.state(), false);
    }

    fn end(&self, state: &mut State, is_replaced: bool) {
        if let State::Open { driver, .. } = state {
            driver.store_marks();
            *state = State::Ended { map: driver.core.engine.map().clone(), is_replaced };
            self.wake.notify_one();
            self.changes.send_replace(());
        }
    }
}

fn core_of(store: Store, options: &Options, store_map: bool) -> Result<Core> {
    let settings = Settings { map: options.map.clone(), map_memo: options.map_memo.clone(), store_map };
    Ok(Core::new(Engine::with_settings(store, system_random(), settings)?, &mut system_random()))
}

fn is_replaced(driver: &Driver) -> bool {
    matches!(driver.core.engine.store().read(driver.now().wall, |_| Ok(())), Err(Error::Replaced))
}

/// Drives the host's driver for as long as that has this `id`.
async fn drive(host: Weak<Host>, id: u64, mut inbox: Inbox, wake: Arc<Notify>) {
    let mut events = Vec::new();
    loop {
        let come = std::mem::take(&mut events);
        let next =
            match host.upgrade().map(|host| host.look(|driver| (driver.id == id).then(|| driver.step(come))))
            {
                Some(Ok(Some(next))) => next,
                // It may have been woken in the next one's place.
                Some(Ok(None)) => return wake.notify_one(),
                None | Some(Err(Error::Closed | Error::Replaced)) => return,
                Some(Err(_)) => moment() + RETURN_GAP,
            };
        tokio::select! {
            _ = inbox.recv_many(&mut events, INBOX_EVENTS) => {}
            () = wake.notified() => {}
            () = tokio::time::sleep_until(instant_of(next).into()) => {}
        }
    }
}
