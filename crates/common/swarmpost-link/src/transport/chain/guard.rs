//! A guard's side: what each new connection is for.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, repeat, sink};
use tokio::sync::{Semaphore, mpsc};

use super::{Chain, Connection, FILLER_BYTES_MAX, Joined, MARK, Opening, SPARES_MAX, Token};
use crate::transport::{End, TcpMux, Wire};
use crate::{frame, lock};

const OPENING_BYTES_MAX: usize = 64;

/// The chains that connections may join.
#[derive(Clone, Default)]
pub struct Chains(Arc<Mutex<HashMap<Token, mpsc::Sender<Joined>>>>);

/// Connections may join one chain until this is dropped.
pub(super) struct Listing(Chains, Token);

impl Drop for Listing {
    fn drop(&mut self) {
        lock(&self.0.0).remove(&self.1);
    }
}

impl Chains {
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
                mux.on_welcome = Some(Box::new(move || drop(lock(&chains.0).insert(token, joiners))));
                return Ok(Some(Wire::new(mux)));
            }
            Opening::Join { token, number } => {
                let handle = handles.clone().try_acquire_owned().map_err(io::Error::other)?;
                let joined = Joined { number, stream: Box::new(stream), _handle: Some(handle) };
                let joiners = lock(&self.0).get(&token).cloned();
                joiners.and_then(|to| to.try_send(joined).ok()).ok_or(io::ErrorKind::NotFound)?;
            }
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
