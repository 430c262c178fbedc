//! The handle that programs use.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use rand::SeedableRng;
use swarmpost_base::{Moment, Random, system_random};
use swarmpost_envelope::{Address, Identity, Message};
use swarmpost_map::{Duty, Invite, WorkerMap};
use swarmpost_wire::link::Obstacle;
use tokio::sync::{Notify, broadcast, watch};
use tokio::task::AbortHandle;
use tokio::time::timeout;

use crate::driver::{self, Driver};
use crate::engine::{Engine, Settings};
use crate::{
    Downloads, Draft, Dropped, Error, Event, Home, LinkReport, Options, Receive, Result, Row, State, Store,
    StoreMode, Tx,
};

/// How long past its timeout [`Client::wait_saved`] waits for an attempt that is under way.
const LAST_ANSWER_WAIT: Duration = Duration::from_secs(1);

/// One worker's connection to the network. Clones share it, and it stops with the last of them.
///
/// Stopping at any moment is safe: what was queued stays queued, and nothing is skipped or delivered twice.
/// Calls that are not `async` touch only the local store, and block while they do.
#[derive(Clone)]
pub struct Client(Arc<Handle>);

const CLOSING_LOOK_GAP: std::time::Duration = std::time::Duration::from_millis(1);

/// A [`Client`] that does not keep it running.
#[derive(Clone, Default)]
pub struct WeakClient {
    handle: Weak<Handle>,
    open: Weak<()>,
}

impl WeakClient {
    /// Runs `work` while the client, if it still exists, has no transaction open and is not closing. A process that is suspended then holds up no other.
    pub fn between_transactions<T>(&self, work: impl FnOnce() -> T) -> T {
        let client = self.handle.upgrade().map(Client);
        // The last process to close a store locks all of it.
        while client.is_none() && self.open.strong_count() > 0 {
            std::thread::sleep(CLOSING_LOOK_GAP);
        }
        let _idle = client.as_ref().map(Client::lock);
        work()
    }
}

struct Handle {
    /// Taken when the handle is dropped.
    driver: Option<Arc<Mutex<Driver>>>,
    wake: Arc<Notify>,
    changes: watch::Receiver<()>,
    identity: Identity,
    home: Option<PathBuf>,
    /// When the last fetch began that reached every end. It is locked while one is under way.
    last_round: tokio::sync::Mutex<Option<Moment>>,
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
        let (driver, inbox) = Driver::new(engine, sharing, options)?;
        let changes = driver.changes();
        let driver = Arc::new(Mutex::new(driver));
        let task = tokio::spawn(driver::run(Arc::downgrade(&driver), inbox, wake.clone())).abort_handle();
        Ok(Self(Arc::new(Handle {
            driver: Some(driver),
            wake,
            changes,
            identity,
            home: home.map(|home| home.path().to_owned()),
            last_round: Default::default(),
            task,
            open: Arc::default(),
        })))
    }

    /// A handle that does not keep the client running.
    pub fn downgrade(&self) -> WeakClient {
        WeakClient { handle: Arc::downgrade(&self.0), open: Arc::downgrade(&self.0.open) }
    }

    /// Whose client it is.
    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    /// What others need in order to write to this worker.
    pub fn address(&self) -> Address {
        self.0.identity.address()
    }

    /// Puts a message in the outbox, durably. It goes whenever the client is online.
    pub fn send(&self, draft: &Draft) -> Result<Row> {
        let packed = draft.pack()?;
        self.write(|tx| tx.queue_packed(draft, &packed))
    }

    /// [`Tx::content`], but the link and the store go on while a file is unpacked. See also [`Tx::note_unpacking`].
    pub fn content(&self, row: Row) -> Result<Message> {
        let (state, packed) =
            self.read(|tx| Ok::<_, Error>((tx.entry(row)?.state, tx.packed_content(row)?)))?;
        let unpacked = packed.unpack();
        if matches!((state, &unpacked), (State::Delivered, Err(Error::Unpack)) | (State::Lost, Ok(_))) {
            self.write(|tx| tx.note_unpacking(row, unpacked.is_ok()))?;
        }
        unpacked
    }

    /// Overwrites and removes the copies of these messages' files that the program wrote in the home's [`Downloads`].
    /// One that has been edited or renamed stays, and so does one that serves another message too.
    ///
    /// Do it before [`Tx::delete`]: once the store has forgotten a file, nothing can tell which its copies are.
    pub fn remove_copies(&self, rows: &[Row]) -> Result<()> {
        self.home().map_or(Ok(()), |home| Downloads::of(home).remove_copies(self, rows).map(drop))
    }

    pub(crate) fn home(&self) -> Option<&Path> {
        self.0.home.as_deref()
    }

    /// Waits until a message has left the outbox, or for `limit`, and returns its state then.
    ///
    /// Refusals are retried meanwhile. An attempt that is still unanswered a second later makes the state unknown.
    pub async fn wait_saved(&self, row: Row, limit: Duration) -> Result<State> {
        let state = || self.read(|tx| tx.entry(row)).map(|entry| entry.state);
        let ended = || {
            Ok(Some(state()?).filter(|state| {
                matches!(state, State::Saved | State::Cancelled | State::Abandoned | State::Failed)
            }))
        };
        if let Ok(state) = timeout(limit, self.until(ended)).await {
            return state;
        }
        let answered = || Ok(Some(state()?).filter(|state| *state != State::Sending));
        match timeout(LAST_ANSWER_WAIT, self.until(answered)).await {
            Ok(state) => state,
            Err(_) => self.write(|tx| tx.outgoing().doubt(row)).and_then(|()| state()),
        }
    }

    /// Reads every mailbox to its end, with all wanted attachments.
    ///
    /// It keeps trying for as long as it is awaited, so give it a timeout. Progress is kept if it is given up.
    pub async fn fetch(&self) -> Result<()> {
        self.read_to_end().await?;
        self.until(|| {
            self.lock().engine.check_health()?;
            Ok(self.read(|tx| tx.downloading().is_done())?.then_some(()))
        })
        .await
    }

    /// The engine answers only for its latest fetch. So calls take turns, and all that wait share the next round.
    async fn read_to_end(&self) -> Result<()> {
        let asked_at = driver::moment();
        let mut last_round = self.0.last_round.lock().await;
        if last_round.is_none_or(|began| began <= asked_at) {
            let began = driver::moment();
            self.with_driver(|driver| driver.engine.fetch(began));
            self.until(|| Ok(self.lock().engine.is_fetched()?.then_some(()))).await?;
            *last_round = Some(began);
        }
        Ok(())
    }

    /// Tries all in the outbox and every change to a group, and waits until each is saved or has been refused anew.
    ///
    /// Like [`Client::fetch`], it needs a timeout.
    pub async fn flush(&self) -> Result<()> {
        self.write(|tx| tx.retry_refused())?;
        self.with_driver(|driver| driver.engine.hurry_groups());
        self.outbox_settled().await
    }

    /// [`Client::fetch`] and [`Client::flush`] together, including whatever the fetched mail causes to be sent.
    pub async fn sync(&self) -> Result<()> {
        self.write(|tx| tx.retry_refused())?;
        self.fetch().await?;
        self.outbox_settled().await
    }

    async fn outbox_settled(&self) -> Result<()> {
        self.until(|| Ok(self.lock().engine.is_flushed()?.then_some(()))).await
    }

    /// Asks the swarm to drop what this device has fetched from its own mailbox, which frees its quota.
    ///
    /// It stops short of the first attachment that is not yet here, and says so. It fails if it has had to stop short of mail that
    /// needs a later release. Like [`Client::fetch`], it needs a timeout.
    pub async fn drop_fetched(&self) -> Result<Dropped> {
        self.with_driver(|driver| {
            driver.engine.store().move_log();
            driver.engine.drop_fetched();
        });
        self.until(|| Ok(self.lock().engine.is_dropped()?.then_some(()))).await?;
        self.read(|tx| tx.last_drop())
    }

    /// Waits until a guard has let this client in and there is a map. Like [`Client::fetch`], it needs a timeout.
    pub async fn connected(&self) -> Result<LinkReport> {
        self.until(|| {
            let driver = self.lock();
            driver.engine.check_health()?;
            Ok(driver.engine.link())
        })
        .await
    }

    /// Connects, or hangs up. While offline, nothing is sent and messages wait in the outbox.
    pub fn set_online(&self, online: bool) {
        self.with_driver(|driver| driver.set_online(online));
    }

    /// Chooses when to fetch.
    pub fn set_receive(&self, receive: Receive) {
        self.with_driver(|driver| driver.engine.set_receive(receive));
    }

    /// Hangs up and records the data used. Dropping the client instead loses only the last seconds of that count.
    pub async fn close(self) {
        self.set_online(false);
        // Lets the link's last packet leave, so that the guard need not wait for a timeout.
        tokio::task::yield_now().await;
    }

    /// Runs `work` on one consistent view of the store.
    pub fn read<T, E: From<Error>>(&self, work: impl FnOnce(&Tx) -> Result<T, E>) -> Result<T, E> {
        let driver = self.lock();
        driver.engine.store().read(driver.now().wall, work)
    }

    /// Runs `work` in one transaction, which commits if it succeeds.
    pub fn write<T, E: From<Error>>(&self, work: impl FnOnce(&Tx) -> Result<T, E>) -> Result<T, E> {
        self.with_driver(|driver| {
            let before = driver.engine.store().own_version();
            let value = driver.write(work)?;
            if driver.engine.store().own_version() != before {
                driver.engine.store().move_log();
            }
            Ok(value)
        })
    }

    /// Moves received mail out of the store's log, as [`Client::write`] does with what a program changes. If the log were
    /// lost after a crash, that mail would be fetched again under other rows, so do this before noting a row elsewhere.
    pub fn move_log(&self) {
        self.lock().engine.store().move_log();
    }

    /// Signals whenever the store or the link has changed, even if another process changed the store.
    pub fn changes(&self) -> watch::Receiver<()> {
        let mut changes = self.0.changes.clone();
        changes.mark_unchanged();
        changes
    }

    /// This process's events from now on. A receiver that falls far behind misses some.
    pub fn events(&self) -> broadcast::Receiver<Event> {
        self.lock().subscribe()
    }

    /// The read link, or else the send link, if there is one.
    pub fn link(&self) -> Option<LinkReport> {
        self.lock().engine.link()
    }

    /// One of the two links.
    pub fn link_for(&self, duty: Duty) -> Option<LinkReport> {
        self.lock().engine.link_for(duty)
    }

    /// Fails while something that waiting for a link will not mend keeps mail from moving, such as a full disk.
    pub fn check_health(&self) -> Result<()> {
        self.lock().engine.check_health()
    }

    /// Why dials have failed since a guard last let this client in.
    pub fn obstacle(&self) -> Option<Obstacle> {
        self.lock().engine.obstacle().cloned()
    }

    /// The newest verified map.
    pub fn map(&self) -> WorkerMap {
        self.lock().engine.map().clone()
    }

    async fn until<T>(&self, check: impl Fn() -> Result<Option<T>>) -> Result<T> {
        let mut changes = self.changes();
        loop {
            if let Some(value) = check()? {
                return Ok(value);
            }
            changes.changed().await.expect("this handle keeps the sender alive");
        }
    }

    fn with_driver<T>(&self, work: impl FnOnce(&mut Driver) -> T) -> T {
        let value = work(&mut self.lock());
        self.0.wake.notify_one();
        value
    }

    fn lock(&self) -> MutexGuard<'_, Driver> {
        driver::lock(self.0.driver.as_ref().expect("the handle is alive"))
    }
}

impl Drop for Handle {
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
