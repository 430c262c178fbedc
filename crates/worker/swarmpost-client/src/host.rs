//! A core in this process, with the task that drives it.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use swarmpost_base::system_random;
use swarmpost_core::{Core, Value, encode};
use swarmpost_map::WorkerMap;
use tokio::sync::{Notify, watch};

use crate::driver::{Driver, INBOX_EVENTS, Inbox, instant_of};
use crate::engine::{Engine, Settings};
use crate::home::has_key;
use crate::owner::{CallerId, Callers, Order, Ownership};
use crate::printed::MarkFile;
use crate::{Error, Home, Options, Result, Store};

pub(crate) struct Host {
    state: Mutex<State>,
    folder: Option<PathBuf>,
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
        _ownership: Option<Ownership>,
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
        Self::start(store, Some(home.with_whole_path()?.path().into()), options, callers, marks, ownership)
    }

    pub(crate) fn in_memory(store: Store, options: Options, callers: Callers) -> Result<Arc<Self>> {
        Self::start(store, None, options, callers, None, None)
    }

    fn start(
        store: Store,
        folder: Option<PathBuf>,
        mut options: Options,
        callers: Callers,
        marks: Option<MarkFile>,
        _ownership: Option<Ownership>,
    ) -> Result<Arc<Self>> {
        let store_map = folder.is_some();
        let settings = Settings { map: options.map.take(), map_memo: options.map_memo.clone(), store_map };
        let core = Core::new(Engine::with_settings(store, system_random(), settings)?, &mut system_random());
        let changes = watch::Sender::new(());
        let (driver, inbox) = Driver::new(core, options, callers, marks, changes.clone());
        let state = Mutex::new(State::Open { driver: Box::new(driver), _ownership });
        let host =
            Arc::new(Self { state, folder, wake: Arc::default(), changes, attended: watch::Sender::new(()) });
        tokio::spawn(drive(Arc::downgrade(&host), inbox, host.wake.clone()));
        Ok(host)
    }

    /// A panic in a program's transaction rolls that back, and leaves the driver sound.
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// For work that gives the engine nothing to do.
    pub(crate) fn look<T>(&self, work: impl FnOnce(&mut Driver) -> T) -> Result<T> {
        let state = &mut *self.state();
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
                if self.folder.as_deref().zip(hash).is_some_and(|(folder, hash)| has_key(folder, hash)) {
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
        let look = |driver: &mut Driver| driver.core.engine.store().read(driver.now().wall, |_| Ok(()));
        if let Ok(Err(Error::Replaced)) = self.look(look) {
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

async fn drive(host: Weak<Host>, mut inbox: Inbox, wake: Arc<Notify>) {
    let mut events = Vec::new();
    while let Some(Ok(next)) =
        host.upgrade().map(|host| host.look(|driver| driver.step(std::mem::take(&mut events))))
    {
        tokio::select! {
            _ = inbox.recv_many(&mut events, INBOX_EVENTS) => {}
            () = wake.notified() => {}
            () = tokio::time::sleep_until(instant_of(next).into()) => {}
        }
    }
}
