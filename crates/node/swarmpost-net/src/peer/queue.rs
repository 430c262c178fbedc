//! Frames on their way to one connection.
//!
//! They leave in order, with one exception. When a crowd catches up, its large replies can be seconds of work, so they
//! wait aside, and whatever belongs to none of their circuits goes first: pushes, first replies, pings and Raft.
//! Those could be seconds of work too, so the node is told when replies pile up, and a member then holds its crowd back.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::Mutex;

use swarmpost_base::{codec, limits::PEER_FRAME_BYTES_MAX};
use swarmpost_wire::peer::{Back, CircuitId, PeerFrame};
use tokio::sync::Notify;

use super::batch::Batch;
use crate::lock;

/// Past this the connection is given up, which is how its user learns that frames were lost.
const QUEUED_BYTES_MAX: usize = 4 * PEER_FRAME_BYTES_MAX;
/// Past this a circuit is reset instead of waiting aside. That costs one reader a retry, and a lost connection all of them.
const ASIDE_BYTES_MAX: usize = 64 << 20;
/// The resets wait too, so their number has a limit, past which the connection is given up.
const ASIDE_FRAMES_MAX: usize = 256 * 1024;
/// Larger than the frame of a text or of a stream's opening.
const LARGE_BYTES_MIN: usize = 4096;
/// How much of the large replies goes into one write, and so how much a small frame waits behind.
const TURN_BYTES: usize = 128 * 1024;
/// So much behind an unfinished write clogs the connection. It keeps the socket fed while the node hears that it is clear.
const CLOGGED_BYTES_MIN: usize = 16 * 1024;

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
    aside: VecDeque<(CircuitId, PeerFrame)>,
    aside_bytes: usize,
    /// How many frames each circuit has aside.
    circuits_aside: HashMap<CircuitId, usize>,
    writing: bool,
    overflowed: bool,
    is_clogged: bool,
}

impl State {
    fn is_empty(&self) -> bool {
        self.batch.is_empty() && self.aside.is_empty()
    }

    fn is_long(&self) -> bool {
        self.batch.len() + self.aside_bytes >= CLOGGED_BYTES_MIN
    }

    fn push(&mut self, frame: &PeerFrame) -> Option<CircuitId> {
        let is_behind = !self.aside.is_empty() || self.batch.len() >= TURN_BYTES;
        match *frame {
            PeerFrame::Back(circuit, _)
                if is_behind
                    && (codec::encoded_len(frame) >= LARGE_BYTES_MIN
                        || self.circuits_aside.contains_key(&circuit)) =>
            {
                let is_full = self.aside_bytes > ASIDE_BYTES_MAX;
                let frame = if is_full { PeerFrame::Back(circuit, Back::Reset) } else { frame.clone() };
                self.aside_bytes += codec::encoded_len(&frame);
                *self.circuits_aside.entry(circuit).or_default() += 1;
                self.aside.push_back((circuit, frame));
                is_full.then_some(circuit)
            }
            _ => {
                self.batch.push(frame);
                None
            }
        }
    }

    fn take(&mut self) -> Batch {
        let mut batch = std::mem::take(&mut self.batch);
        let full = batch.len() + TURN_BYTES;
        while let Some((circuit, frame)) = self.aside.pop_front_if(|_| batch.len() < full) {
            self.aside_bytes -= codec::encoded_len(&frame);
            if let Some(count @ 2..) = self.circuits_aside.remove(&circuit) {
                self.circuits_aside.insert(circuit, count - 1);
            }
            batch.push(&frame);
        }
        batch
    }
}

impl Queue {
    /// Returns the frame's circuit if that has been reset instead. The peer ignores whatever follows a reset.
    pub fn push(&self, frame: &PeerFrame) -> Option<CircuitId> {
        let mut state = lock(&self.state);
        // Nothing may follow a gap, even if there is room again.
        if state.overflowed || state.batch.len() > QUEUED_BYTES_MAX || state.aside.len() > ASIDE_FRAMES_MAX {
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
        assert_eq!(queue.push(&reply(reset.0, 300)), Some(reset));
        assert_eq!(queue.push(&reply(reset.0 + 1, 1500)), None);
        let state = lock(&queue.state);
        assert!(!state.overflowed && state.aside_bytes < ASIDE_BYTES_MAX + 17_000);
        assert_eq!(state.aside.back(), Some(&(reset, PeerFrame::Back(reset, Back::Reset))));
    }
}
