//! The handle that programs use.

use std::ops::Deref;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use rand::SeedableRng;
use swarmpost_base::{Random, system_random};
use swarmpost_core::{Core, Kind, Request};
use swarmpost_envelope::Identity;
use swarmpost_map::{Invite, WorkerMap};
use tokio::sync::{Notify, broadcast, watch};
use tokio::task::AbortHandle;

use crate::driver::{self, Driver};
use crate::engine::{Engine, Settings};
use crate::{Draft, Error, Event, Handle, Home, Options, Result, Row, Store, StoreMode, Tx};

/// One worker's connection to the network. Clones share it, and it stops with the last of them.
///
/// Stopping at any moment is safe: what was queued stays queued, and nothing is skipped or delivered twice.
/// Calls that are not `async` touch only the local store, and block while they do.
#[derive(Clone)]
pub struct Client(Handle);

impl Deref for Client {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        &self.0
    }
}

const CLOSING_LOOK_GAP: std::time::Duration = std::time::Duration::from_millis(1);

/// A [`Client`] that does not keep it running.
#[derive(Clone, Default)]
pub struct WeakClient {
    handle: Weak<Host>,
    open: Weak<()>,
}

impl WeakClient {
    /// Runs `work` while the client, if it still exists, has no transaction open and is not closing. A process that is suspended then holds up no other.
    pub fn between_transactions<T>(&self, work: impl FnOnce() -> T) -> T {
        let client = self.handle.upgrade();
        // The last process to close a store locks all of it.
        while client.is_none() && self.open.strong_count() > 0 {
            std::thread::sleep(CLOSING_LOOK_GAP);
        }
        let _idle = client.as_deref().map(Host::lock);
        work()
    }
}

pub(crate) struct Host {
    /// Taken when the handle is dropped.
    driver: Option<Arc<Mutex<Driver>>>,
    wake: Arc<Notify>,
    pub changes: watch::Receiver<()>,
    identity: Identity,
    task: AbortHandle,
    /// Goes only once the store is closed.
    open: Arc<()>,
}

impl Client {
    /// Starts a client on a home, which other processes may be using too. It must be called inside a tokio runtime.
    pub fn open(home: &Home, options: Options) -> Result<Self> {
        let store = home.store(options.store_mode)?;
        crate::printed::store_kept_marks(home.path(), &store, (options.wall_clock)());
        Self::start(store, Some(home), options)
    }

    /// Starts a client that keeps nothing on disk. It must be called inside a tokio runtime.
    pub fn in_memory(identity: Identity, invite: &Invite, options: Options) -> Result<Self> {
        Self::start(Store::in_memory(identity, invite, &mut system_random())?, None, options)
    }

    fn start(store: Store, home: Option<&Home>, mut options: Options) -> Result<Self> {
        let (identity, store_map, wake) = (store.identity().clone(), home.is_some(), Arc::new(Notify::new()));
        let shared = home.filter(|_| options.store_mode == StoreMode::Shared);
        let sharing = shared.map(|home| home.sharing(wake.clone())).transpose()?;
        let settings = Settings { map: options.map.take(), map_memo: options.map_memo.clone(), store_map };
        let engine = Engine::with_settings(store, Random::from_rng(&mut rand::rng()), settings)?;
        let (driver, inbox) = Driver::new(Core::new(engine, &mut system_random()), sharing, options)?;
        let changes = driver.changes();
        let driver = Arc::new(Mutex::new(driver));
        let task = tokio::spawn(driver::run(Arc::downgrade(&driver), inbox, wake.clone())).abort_handle();
        let (address, home) = (identity.address(), home.map(|home| home.path().to_owned()));
        let host =
            Arc::new(Host { driver: Some(driver), wake, changes, identity, task, open: Arc::default() });
        Ok(Self(Handle { host, address, home }))
    }

    /// A handle that does not keep the client running.
    pub fn downgrade(&self) -> WeakClient {
        WeakClient { handle: Arc::downgrade(&self.host), open: Arc::downgrade(&self.host.open) }
    }

    /// Whose client it is.
    pub fn identity(&self) -> &Identity {
        &self.host.identity
    }

    /// Puts a message in the outbox, durably. It goes whenever the client is online.
    pub fn send(&self, draft: &Draft) -> Result<Row> {
        let packed = draft.pack()?;
        self.write(|tx| tx.queue_packed(draft, &packed))
    }

    /// Hangs up and records the data used. Dropping the client instead loses only the last seconds of that count.
    pub async fn close(self) {
        self.0.close().await;
    }

    /// Runs `work` on one consistent view of the store.
    pub fn read<T, E: From<Error>>(&self, work: impl FnOnce(&Tx) -> Result<T, E>) -> Result<T, E> {
        let driver = self.host.lock();
        driver.core.engine.store().read(driver.now().wall, work)
    }

    /// Runs `work` in one transaction, which commits if it succeeds.
    pub fn write<T, E: From<Error>>(&self, work: impl FnOnce(&Tx) -> Result<T, E>) -> Result<T, E> {
        self.host.with_driver(|driver| driver.write(work))
    }

    /// Moves received mail out of the store's log, as [`Client::write`] does with what a program changes. If the log were
    /// lost after a crash, that mail would be fetched again under other rows, so do this before noting a row elsewhere.
    pub fn move_log(&self) {
        self.host.lock().core.engine.store().move_log();
    }

    /// This process's events from now on. A receiver that falls far behind misses some.
    pub fn events(&self) -> broadcast::Receiver<Event> {
        self.host.lock().subscribe()
    }

    /// The newest verified map.
    pub fn map(&self) -> WorkerMap {
        self.host.lock().core.engine.map().clone()
    }
}

impl Host {
    pub(crate) fn call<R: Request>(&self, request: R) -> Result<R::Answer> {
        match R::KIND {
            Kind::Query => self.lock().call(request),
            _ => self.with_driver(|driver| driver.call(request)),
        }
    }

    pub(crate) fn with_driver<T>(&self, work: impl FnOnce(&mut Driver) -> T) -> T {
        let value = work(&mut self.lock());
        self.wake.notify_one();
        value
    }

    fn lock(&self) -> MutexGuard<'_, Driver> {
        driver::lock(self.driver.as_ref().expect("the handle is alive"))
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.task.abort();
        let Some(mut driver) = self.driver.take() else { return };
        driver::lock(&driver).stop();
        // The task may hold it for one more step, on another thread. If the store were left for that thread to close,
        // a program could exit first, and leave its latest mail in the log.
        while let Err(shared) = Arc::try_unwrap(driver) {
            driver = shared;
            std::thread::yield_now();
        }
    }
}
