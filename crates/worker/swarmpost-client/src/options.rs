//! How a client is set up.

use std::sync::Arc;
use std::time::SystemTime;

use swarmpost_base::WallTime;
use swarmpost_link::Dialer;
use swarmpost_map::WorkerMap;

use crate::{Event, MapMemo, Receive, StoreMode};

/// Hears every [`Event`], in order. It runs while the client is locked, so it must not call the client.
pub type Observer = Arc<dyn Fn(&Event) + Send + Sync>;

/// The device's clock, which serves only to show times to people.
pub type WallClock = Arc<dyn Fn() -> WallTime + Send + Sync>;

/// Choices for [`crate::Client::open`]. Most programs need only the first two.
#[derive(Clone)]
pub struct Options {
    /// Whether to connect at once. The default is `true`.
    pub online: bool,
    /// When to fetch. The default is [`Receive::Manual`].
    pub receive: Receive,
    /// How the store on disk is used.
    pub store_mode: StoreMode,
    /// Where sockets come from. Each client needs its own, since it counts the bytes used.
    pub dialer: Dialer,
    /// Unlike [`crate::Client::events`], it never misses an event.
    pub observer: Option<Observer>,
    /// A map from [`crate::Client::map`], used if it is newer than the stored one.
    pub map: Option<WorkerMap>,
    /// Clients that share one hold a single copy of each version of the map.
    pub map_memo: MapMemo,
    /// The default is the system's.
    pub wall_clock: WallClock,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            online: true,
            receive: Receive::Manual,
            store_mode: StoreMode::default(),
            dialer: Dialer::default(),
            observer: None,
            map: None,
            map_memo: MapMemo::default(),
            wall_clock: Arc::new(|| {
                WallTime(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
            }),
        }
    }
}
