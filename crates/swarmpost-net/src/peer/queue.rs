//! Frames on their way to one connection, already encoded, so that a batch leaves in one write.

use std::io;
use std::sync::Mutex;

use swarmpost_base::limits::PEER_FRAME_BYTES_MAX;
use swarmpost_wire::peer::PeerFrame;
use tokio::sync::Notify;

use super::batch::Batch;
use crate::lock;

/// Past this the connection is given up, which is how its user learns that frames were lost.
const QUEUED_BYTES_MAX: usize = 4 * PEER_FRAME_BYTES_MAX;

#[derive(Default)]
pub struct Queue {
    state: Mutex<State>,
    filled: Notify,
    overflow: Notify,
}

#[derive(Default)]
struct State {
    batch: Batch,
    writing: bool,
    overflowed: bool,
}

impl Queue {
    pub fn push(&self, frame: &PeerFrame) {
        let mut state = lock(&self.state);
        // Nothing may follow a gap, even if there is room again.
        if state.overflowed || state.batch.len() > QUEUED_BYTES_MAX {
            state.overflowed = true;
            self.overflow.notify_one();
            return;
        }
        if state.batch.is_empty() {
            self.filled.notify_one();
        }
        state.batch.push(frame);
    }

    /// Returns once there is something to send.
    pub async fn filled(&self) {
        while self.is_empty() {
            self.filled.notified().await;
        }
    }

    /// Returns once a frame has been dropped for want of room.
    pub async fn overflowed(&self) -> io::Error {
        while !lock(&self.state).overflowed {
            self.overflow.notified().await;
        }
        io::Error::other("the peer is too slow for what is sent to it")
    }

    /// Takes everything. It counts as unflushed until [`Queue::written`].
    pub fn take(&self) -> Batch {
        let mut state = lock(&self.state);
        state.writing = true;
        std::mem::take(&mut state.batch)
    }

    pub fn written(&self) {
        lock(&self.state).writing = false;
    }

    /// Drops everything, and says whether there was anything.
    pub fn clear(&self) -> bool {
        !std::mem::take(&mut *lock(&self.state)).batch.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        lock(&self.state).batch.is_empty()
    }

    pub fn is_flushed(&self) -> bool {
        let state = lock(&self.state);
        state.batch.is_empty() && !state.writing
    }
}
