//! A core that runs in the program itself.

use std::ops::Deref;
use std::sync::Arc;

use swarmpost_base::system_random;
use swarmpost_map::WorkerMap;
use tokio::sync::broadcast;

use crate::handle::Carrier;
use crate::host::Host;
use crate::owner::{self, CallerId, Callers, Route, Wish};
use crate::{
    Draft, Error, Event, Handle, Home, Identity, Invite, Options, Result, Row, Store, StoreMode, Tx,
};

/// A [`Handle`] whose program owns the home, and so may also run transactions of its own, and hear the engine's events.
///
/// Commands on that home call this program. Clones share it, and it gives the home up with the last of them.
#[derive(Clone)]
pub struct Client {
    handle: Handle,
    host: Arc<Host>,
    identity: Identity,
}

impl Deref for Client {
    type Target = Handle;

    fn deref(&self) -> &Handle {
        &self.handle
    }
}

impl Client {
    /// Takes a home over. It must be called inside a tokio runtime.
    ///
    /// Commands that are running go on. It fails with [`Error::HomeInUse`] while another program has a client there.
    pub fn open(home: &Home, options: Options) -> Result<Self> {
        let home = &home.for_owner();
        let host = match options.store_mode {
            StoreMode::Shared => owner::take_over(home, &options, callers(&options)),
            StoreMode::Scratch => Host::open(home, options.clone(), callers(&options), None),
        };
        Ok(Self::around(host?, home.identity().clone(), Some(home)))
    }

    /// Starts a client that keeps nothing on disk. It must be called inside a tokio runtime.
    pub fn in_memory(identity: Identity, invite: &Invite, options: Options) -> Result<Self> {
        Self::on_store(Store::in_memory(identity.clone(), invite, &mut system_random())?, identity, options)
    }

    /// The same on a store of `identity` that is in no home, and has been filled beforehand.
    pub fn on_store(store: Store, identity: Identity, options: Options) -> Result<Self> {
        let callers = callers(&options);
        Ok(Self::around(Host::in_memory(store, options, callers)?, identity, None))
    }

    fn around(host: Arc<Host>, identity: Identity, home: Option<&Home>) -> Self {
        Self { handle: Handle::new(Carrier::Own(host.clone()), &identity, home), host, identity }
    }

    /// Whose client it is.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Puts a message in the outbox, durably. It goes whenever the client is online.
    pub fn send(&self, draft: &Draft) -> Result<Row> {
        let packed = draft.pack()?;
        self.write(|tx| tx.queue_packed(draft, &packed))
    }

    /// Hangs up and records the data used. Dropping the client instead loses only the last seconds of that count.
    pub async fn close(self) {
        self.handle.close().await;
    }

    /// Runs `work` on one consistent view of the store.
    pub fn read<T, E: From<Error>>(&self, work: impl FnOnce(&Tx) -> Result<T, E>) -> Result<T, E> {
        self.host.look(|driver| driver.with_core(|core, now| core.read(now.wall, work)))?
    }

    /// Runs `work` in one transaction, which commits if it succeeds.
    pub fn write<T, E: From<Error>>(&self, work: impl FnOnce(&Tx) -> Result<T, E>) -> Result<T, E> {
        self.host.with_driver(|driver| {
            let may_queue = driver.callers.may_queue(CallerId::FIRST);
            let work =
                |tx: &Tx| if may_queue { work(tx) } else { swarmpost_core::queueing_nothing(tx, work) };
            driver.with_core(|core, now| core.write(now.wall, work))
        })?
    }

    /// See [`crate::requests::MoveLog`].
    pub fn move_log(&self) {
        self.call(crate::requests::MoveLog {}).ok();
    }

    /// The engine's events from now on. A receiver that falls far behind misses some.
    pub fn events(&self) -> broadcast::Receiver<Event> {
        self.host.look(|driver| driver.subscribe()).unwrap_or_else(|_| broadcast::channel(1).1)
    }

    /// The newest verified map.
    pub fn map(&self) -> WorkerMap {
        self.host.map()
    }
}

fn callers(options: &Options) -> Callers {
    Callers::new(Route::of(&options.dialer), Wish::new(options.online, options.receive), false)
}
