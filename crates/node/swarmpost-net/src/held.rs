//! A read link that waits in line after its handshake, as browsers and TCP do. Its onions wait with it.

use std::pin::Pin;
use std::time::Duration;

use swarmpost_link::Turn;
use swarmpost_wire::link::{Down, Notice, Onion, StreamId, next_word_after};
use tokio::time::{Sleep, sleep};

/// A receipt outlasts the wait for the next by this much, which is room for a lost packet.
const RECEIPT_MARGIN: Duration = Duration::from_secs(4);

pub struct Held {
    turn: Turn,
    next_word: Pin<Box<Sleep>>,
    pub onions: Vec<(StreamId, Onion)>,
}

impl Held {
    pub fn new(turn: Turn) -> Self {
        Self { turn, next_word: Box::pin(sleep(Duration::ZERO)), onions: Vec::new() }
    }

    /// What the worker is told next. The last notice has no wait. Cancel safe.
    pub async fn next_notice(&mut self) -> Notice {
        tokio::select! {
            biased;
            () = &mut self.turn => Notice::TURN,
            () = &mut self.next_word => {
                let wait_ms = self.turn.wait().as_millis() as u32;
                self.next_word = Box::pin(sleep(next_word_after(wait_ms)));
                Notice::InLine { wait_ms }
            }
        }
    }

    /// Keeps the worker from asking again before the next notice.
    pub fn receipt(&self) -> Down {
        let left = self.next_word.deadline() - tokio::time::Instant::now();
        Down::Taken { spare_after_ms: (left + RECEIPT_MARGIN).as_millis() as u16 }
    }
}

/// What an onion takes while it waits.
pub fn bytes(onion: &Onion) -> usize {
    size_of::<Onion>()
        + onion.payload.len()
        + onion.routes.iter().map(|route| route.header.len()).sum::<usize>()
}
