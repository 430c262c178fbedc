//! A guard's side: what each new connection is for.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, repeat, sink};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;

use super::{Chain, Connection, FILLER_BYTES_MAX, Joined, MARK, Opening, SPARES_MAX, Token};
use crate::transport::{End, TcpMux, Wire};
use crate::{frame, lock};

const OPENING_BYTES_MAX: usize = 64;
const BACKLOG_LASTS: Duration = Duration::from_secs(5);

/// The chains that connections may join.
#[derive(Clone, Default)]
pub struct Chains {
    joiners: Arc<Mutex<HashMap<Token, mpsc::Sender<Joined>>>>,
    backlogged_at: Arc<Mutex<Option<Instant>>>,
}

/// Connections may join one chain until this is dropped.
pub(super) struct Listing(Chains, Token);

impl Drop for Listing {
    fn drop(&mut self) {
        lock(&self.0.joiners).remove(&self.1);
    }
}

impl Chains {
    /// The guard is behind with QUIC's packets. To a worker that looks like a throttle, and TCP would only add to it.
    pub(crate) fn note_backlog(&self) {
        *lock(&self.backlogged_at) = Some(Instant::now());
    }

    /// Gives a wire if the connection begins a link. One that joins a link takes one of `handles`.
    pub async fn receive(
        &self,
        mut stream: impl Connection + 'static,
        handles: &Arc<Semaphore>,
    ) -> io::Result<Option<Wire>> {
        if stream.fill_buf().await?.first() != Some(&MARK) {
            return Ok(Some(Wire::new(TcpMux::new(stream, End::Guard, Duration::ZERO))));
        }
        stream.consume(1);
        match frame::read(&mut stream, OPENING_BYTES_MAX).await? {
            Opening::Begin { token, rtt } => {
                let (joiners, joins) = mpsc::channel(SPARES_MAX);
                let (chains, listing) = (self.clone(), Listing(self.clone(), token));
                let mut mux = TcpMux::new(
                    Chain::at_guard(Box::new(stream), rtt, joins, listing),
                    End::Guard,
                    Duration::ZERO,
                );
                // A stranger must not tie up handles.
                mux.on_welcome = Some(Box::new(move || drop(lock(&chains.joiners).insert(token, joiners))));
                return Ok(Some(Wire::new(mux)));
            }
            Opening::Join { token, number } => {
                let handle = handles.clone().try_acquire_owned().map_err(io::Error::other)?;
                let joined = Joined { number, stream: Box::new(stream), _handle: Some(handle) };
                let joiners = lock(&self.joiners).get(&token).cloned();
                joiners.and_then(|to| to.try_send(joined).ok()).ok_or(io::ErrorKind::NotFound)?;
            }
            Opening::Measure { .. }
                if lock(&self.backlogged_at).is_some_and(|at| at.elapsed() < BACKLOG_LASTS) => {}
            Opening::Measure { up_bytes, down_bytes } => {
                let [up, down] = [up_bytes, down_bytes].map(|bytes| u64::from(bytes.min(FILLER_BYTES_MAX)));
                tokio::io::copy_buf(&mut (&mut stream).take(up), &mut sink()).await?;
                tokio::io::copy(&mut repeat(0).take(down), &mut stream).await?;
                stream.shutdown().await?;
            }
        }
        Ok(None)
    }
}
