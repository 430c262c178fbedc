//! Frames on their way to one connection.
//!
//! They leave in order, with one exception. When a crowd catches up, its large replies can be seconds of work, so they
//! wait [`Aside`], and whatever belongs to none of their circuits goes first: pushes, first replies, pings and Raft.
//! Those could be seconds of work too, so the node is told when replies pile up, and a member then holds its crowd back.

use std::io;
use std::sync::{LazyLock, Mutex};
use std::time::Instant;

use swarmpost_base::limits::PEER_FRAME_BYTES_MAX;
use swarmpost_wire::peer::{Back, CircuitId, PeerFrame};
use tokio::sync::Notify;

use super::{Aside, batch::Batch};
use crate::lock;

/// Past this the connection is given up, which is how its user learns that frames were lost.
const QUEUED_BYTES_MAX: usize = 4 * PEER_FRAME_BYTES_MAX;

static START: LazyLock<Instant> = LazyLock::new(Instant::now);

#[derive(Default)]
pub struct Queue {
    state: Mutex<State>,
    filled: Notify,
    overflow: Notify,
    clog_changed: Notify,
}

#[derive(Default)]
struct State {
    batch: Batch,
    aside: Aside,
    writing: bool,
    overflowed: bool,
    is_clogged: bool,
}

impl State {
    fn is_empty(&self) -> bool {
        self.batch.is_empty() && self.aside.bytes() == 0
    }

    fn is_long(&self) -> bool {
        self.aside.is_clogging(self.batch.len())
    }

    fn push(&mut self, frame: &PeerFrame) -> Option<CircuitId> {
        if !self.aside.keeps(frame, self.batch.len()) {
            self.batch.push(frame);
        }
        self.aside.shed().inspect(|&circuit| self.batch.push(&PeerFrame::Back(circuit, Back::Reset)))
    }

    fn take(&mut self) -> Batch {
        let mut batch = std::mem::take(&mut self.batch);
        self.aside.take(START.elapsed(), |frame| batch.push(&frame));
        batch
    }
}

impl Queue {
    /// Returns a circuit that has been reset to make room, if one has. The peer ignores whatever follows a reset.
    pub fn push(&self, frame: &PeerFrame) -> Option<CircuitId> {
        let mut state = lock(&self.state);
        // Nothing may follow a gap, even if there is room again.
        if state.overflowed || state.batch.len() > QUEUED_BYTES_MAX {
            state.overflowed = true;
            self.overflow.notify_one();
            return None;
        }
        if state.is_empty() {
            self.filled.notify_one();
        }
        let reset = state.push(frame);
        if !state.is_clogged && state.writing && state.is_long() && matches!(frame, PeerFrame::Back(..)) {
            state.is_clogged = true;
            self.clog_changed.notify_one();
        }
        reset
    }

    /// The peer has closed this circuit, so what waits aside for it would be sent in vain.
    pub fn forget(&self, circuit: CircuitId) {
        lock(&self.state).aside.forget(circuit);
    }

    /// Returns once the connection is clogged with replies, or once it is not.
    pub async fn until_clogged_is(&self, is_clogged: bool) {
        while lock(&self.state).is_clogged != is_clogged {
            self.clog_changed.notified().await;
        }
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

    /// Takes what goes next. It counts as unflushed until [`Queue::written`].
    pub fn take(&self) -> Batch {
        let mut state = lock(&self.state);
        state.writing = true;
        state.take()
    }

    pub fn written(&self) {
        let mut state = lock(&self.state);
        state.writing = false;
        if state.is_clogged && !state.is_long() {
            state.is_clogged = false;
            self.clog_changed.notify_one();
        }
    }

    /// Drops everything, and says whether there was anything.
    pub fn clear(&self) -> bool {
        !std::mem::take(&mut *lock(&self.state)).is_empty()
    }

    pub fn is_empty(&self) -> bool {
        lock(&self.state).is_empty()
    }

    pub fn is_flushed(&self) -> bool {
        let state = lock(&self.state);
        state.is_empty() && !state.writing
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::Deframer;

    fn reply(circuit: u64, bytes: usize) -> PeerFrame {
        PeerFrame::Back(CircuitId(circuit), Back::Reply { sealed: vec![0; bytes].into(), last: false })
    }

    #[test]
    fn a_push_passes_a_crowds_backlog_and_each_circuit_keeps_its_order() {
        let stream = |circuit| [2048, 16_000, 16_001, 300].map(|bytes| reply(circuit, bytes));
        let (queue, crowd) = (Queue::default(), 0..1500);
        crowd.clone().flat_map(stream).for_each(|frame| assert_eq!(queue.push(&frame), None));
        queue.push(&reply(crowd.end, 1500));
        let (mut frames, mut deframer) = (Vec::<PeerFrame>::new(), Deframer::default());
        let mut write = || {
            let batch = queue.take();
            batch
                .pieces()
                .iter()
                .for_each(|piece| deframer.feed(piece, 1 << 20, |it| frames.push(it)).unwrap());
            batch.len()
        };
        let first_bytes = write();
        while !queue.is_empty() {
            write();
        }
        frames.retain(|frame| !matches!(frame, PeerFrame::Back(_, Back::Queued)));
        // It waits only for the openings, which are 3 MB of the 51.
        let place = frames.iter().position(|frame| *frame == reply(crowd.end, 1500)).unwrap();
        assert!(first_bytes < 4_000_000 && place < 1600, "{first_bytes} {place}");
        frames.sort_by_key(|frame| if let PeerFrame::Back(circuit, _) = frame { circuit.0 } else { 0 });
        assert!(frames == Vec::from_iter(crowd.clone().flat_map(stream).chain([reply(crowd.end, 1500)])));
    }

    #[test]
    fn a_full_queue_resets_large_readers_and_keeps_the_connection_and_its_pushes() {
        let queue = Queue::default();
        let reset = (0..).find_map(|circuit| queue.push(&reply(circuit, 16_000))).unwrap();
        assert!(queue.push(&reply(1 << 20, 1500)).is_none() && lock(&queue.state).aside.bytes() <= 64 << 20);
        // A long push takes the room of a reader who has more waiting.
        let push = CircuitId(2 << 20);
        assert!((0..2).all(|_| queue.push(&reply(push.0, 7000)) != Some(push)));
        let (mut frames, mut deframer) = (Vec::<PeerFrame>::new(), Deframer::default());
        for piece in queue.take().pieces() {
            deframer.feed(&piece, 1 << 20, |it| frames.push(it)).unwrap();
        }
        let expected = [PeerFrame::Back(reset, Back::Reset), reply(1 << 20, 1500), reply(push.0, 7000)];
        assert!(!lock(&queue.state).overflowed && expected.iter().all(|frame| frames.contains(frame)));
    }
}
