//! How far a guard is behind with its socket, and how much of it one pass takes.
//!
//! A thread that is short of CPU still gets round its tasks quickly, so they show nothing of the socket's queue.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::super::{now, port};
use crate::lock;

/// Fewer events than the relay takes in a turn. Reading never stops, so that a busy guard is not taken for a dead one.
const SLOW_BATCHES: usize = 2;

/// One port's. Copies share it.
#[derive(Clone, Default)]
pub struct Arrears(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    since: Option<Instant>,
    is_relay_behind: bool,
}

impl Arrears {
    /// How long no pass has emptied the socket.
    pub fn age(&self) -> Duration {
        lock(&self.0).since.map_or(Duration::ZERO, |since| now() - since)
    }

    /// While it is, the port reads slowly. New packets would otherwise take the time that finishes the old ones' work.
    pub fn set_relay_behind(&self, is_behind: bool) {
        lock(&self.0).is_relay_behind = is_behind;
    }

    pub(super) fn batches(&self) -> usize {
        if lock(&self.0).is_relay_behind { SLOW_BATCHES } else { port::BATCHES_MAX }
    }

    pub(super) fn note_pass(&self, is_emptied: bool) {
        let since = &mut lock(&self.0).since;
        *since = (!is_emptied).then(|| since.unwrap_or_else(now));
    }
}
