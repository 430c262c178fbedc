//! Connections that have not yet said who they are.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::task::AbortHandle;

use crate::lock;

/// Long enough for a handshake on the worst link.
const STAY_MAX: Duration = Duration::from_secs(40);

/// A bounded set of greetings. When it is full the oldest goes, so abandoned connections cannot keep new ones out.
pub struct Lobby {
    capacity: usize,
    arrivals: u64,
    waiting: Arc<Mutex<BTreeMap<u64, AbortHandle>>>,
}

impl Lobby {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, arrivals: 0, waiting: Arc::default() }
    }

    pub fn is_crowded(&self) -> bool {
        lock(&self.waiting).len() > self.capacity / 2
    }

    pub fn enter(&mut self, greeting: impl Future<Output = io::Result<()>> + Send + 'static) {
        self.arrivals += 1;
        let (number, shared) = (self.arrivals, self.waiting.clone());
        let mut waiting = lock(&self.waiting);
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
            lock(&shared).remove(&number);
        });
        waiting.insert(number, task.abort_handle());
    }
}
