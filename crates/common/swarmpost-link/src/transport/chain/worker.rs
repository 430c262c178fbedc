//! A worker's side: how much each connection may carry, and the next ones, dialled ahead of need.

use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use swarmpost_map::Duty;
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::{Connection, Joined, Opening, Token};
use crate::gauge::Gauge;
use crate::lock;

/// A connection takes two round trips and a half to join, and may be used up in one.
const BUSY_SPARES: u64 = 3;
/// A chain is busy for this long after it has used a connection up.
const BUSY_FOR: Duration = Duration::from_secs(5);
/// What a connection spends on its handshake, with the packets' headers.
const HANDSHAKE_BYTES: u64 = 3500;
/// The part of a flow's known bytes that is used, since repeats count towards them too.
const USED_PERCENT: u64 = 85;
/// The direction that carries only requests and receipts gets this much, or an eighth.
const LESSER_BYTES_MIN: u64 = 1500;

/// Makes another TLS connection to the same guard.
pub type Redial =
    Box<dyn Fn() -> Pin<Box<dyn Future<Output = io::Result<Box<dyn Connection>>> + Send>> + Send>;

pub struct Spares {
    token: Token,
    duty: Duty,
    device: Arc<Mutex<Gauge>>,
    redial: Redial,
    dialling: JoinSet<io::Result<Joined>>,
    dialled: u64,
    /// Connections are numbered as their handshakes end, so that a slow one holds no other up.
    numbered: Arc<AtomicU64>,
    /// The connection that is being read, and when the one before it ended.
    moved: (u64, Option<Instant>),
}

impl Spares {
    pub fn new(token: Token, duty: Duty, device: Arc<Mutex<Gauge>>, redial: Redial) -> Self {
        let (dialling, numbered) = (JoinSet::new(), Arc::default());
        Self { token, duty, device, redial, dialling, dialled: 0, numbered, moved: (0, None) }
    }

    /// What each connection may carry up, and down. `None` if the network cuts none.
    pub(super) fn shares(&self) -> Option<[u64; 2]> {
        let flow_bytes = lock(&self.device).caps.tcp_bytes(Instant::now())?;
        let usable =
            (flow_bytes * USED_PERCENT / 100).saturating_sub(HANDSHAKE_BYTES).max(2 * LESSER_BYTES_MIN);
        let lesser = LESSER_BYTES_MIN.max(usable / 8);
        Some(if self.duty == Duty::Send { [usable - lesser, lesser] } else { [lesser, usable - lesser] })
    }

    /// Keeps spares beyond connection `reading`, and gives each once it has joined.
    pub(super) fn poll_next(
        &mut self,
        cx: &mut Context<'_>,
        reading: u64,
        is_cut: bool,
    ) -> Poll<io::Result<Joined>> {
        if reading != self.moved.0 {
            self.moved = (reading, Some(Instant::now()));
        }
        let is_busy = self.moved.1.is_some_and(|at| at.elapsed() < BUSY_FOR);
        while self.dialled < reading + if is_busy && is_cut { BUSY_SPARES } else { is_cut.into() } {
            let (connecting, token, numbered) = ((self.redial)(), self.token, self.numbered.clone());
            self.dialled += 1;
            self.dialling.spawn(async move {
                let mut stream = connecting.await?;
                let number = numbered.fetch_add(1, Relaxed) + 1;
                stream.write_all(&Opening::Join { token, number }.encode()).await?;
                stream.flush().await?;
                Ok(Joined { number, stream, _handle: None })
            });
        }
        match self.dialling.poll_join_next(cx) {
            Poll::Ready(Some(joined)) => Poll::Ready(joined?),
            _ => Poll::Pending,
        }
    }

    pub(super) fn token(&self) -> Token {
        self.token
    }
}
