//! Connections that have not yet said who they are.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::task::AbortHandle;

use crate::lock;

/// Long enough for a handshake on the worst link. Through a proxy beside the relay, that is two whole round trips.
const STAY_MAX: Duration = Duration::from_secs(60);

/// A bounded set of greetings. When it is full the oldest goes, so abandoned connections cannot keep new ones out.
#[derive(Clone)]
pub struct Lobby {
    capacity: usize,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    arrivals: u64,
    waiting: BTreeMap<u64, AbortHandle>,
}

impl Lobby {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, state: Arc::default() }
    }

    pub fn is_crowded(&self) -> bool {
        lock(&self.state).waiting.len() > self.capacity / 2
    }

    pub fn enter(&self, greeting: impl Future<Output = io::Result<()>> + Send + 'static) {
        let State { arrivals, waiting } = &mut *lock(&self.state);
        *arrivals += 1;
        let (number, shared) = (*arrivals, self.state.clone());
        if waiting.len() >= self.capacity
            && let Some((_, oldest)) = waiting.pop_first()
        {
            oldest.abort();
        }
        let task = tokio::spawn(async move {
            if let Ok(Err(error)) = tokio::time::timeout(STAY_MAX, greeting).await {
                // The kind alone: the text of an error can be chosen by the other end.
                tracing::trace!(kind = %error.kind(), "a connection ended in its greeting");
            }
            lock(&shared).waiting.remove(&number);
        });
        waiting.insert(number, task.abort_handle());
    }
}
