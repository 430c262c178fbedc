//! [`Slices`] on a connection, by the runtime's clock.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::Moment;
use swarmpost_streams::Slices;
use swarmpost_wire::link::KEEP_ALIVE_GAP;
use tokio::io::{AsyncBufRead, AsyncWrite};
use tokio::time::{Instant, Sleep, sleep};

use super::{End, Mux, MuxEvent, Outbox};
use crate::frame;

/// The most chunks that are read in one pass, so that one link cannot hold up the thread.
const CHUNKS_READ_MAX: usize = 64;

/// Streams over one byte stream.
pub struct TcpMux<S> {
    connection: S,
    slices: Slices,
    began: Instant,
    writing: Bytes,
    timer: Pin<Box<Sleep>>,
    pub(super) on_welcome: Option<Box<dyn FnOnce() + Send>>,
}

impl<S: AsyncBufRead + AsyncWrite + Send + Unpin> TcpMux<S> {
    /// `rtt` is a first estimate.
    pub fn new(connection: S, end: End, rtt: Duration) -> Self {
        Self {
            connection,
            slices: Slices::new(Moment::default(), end, rtt),
            began: Instant::now(),
            writing: Bytes::new(),
            timer: Box::pin(sleep(KEEP_ALIVE_GAP)),
            on_welcome: None,
        }
    }

    fn read(&mut self, cx: &mut Context<'_>, now: Moment, events: &mut Vec<MuxEvent>) -> io::Result<()> {
        for _ in 0..CHUNKS_READ_MAX {
            let Poll::Ready(chunk) = Pin::new(&mut self.connection).poll_fill_buf(cx)? else { return Ok(()) };
            let len = chunk.len();
            if len == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.slices.read(now, chunk, events)?;
            Pin::new(&mut self.connection).consume(len);
        }
        cx.waker().wake_by_ref();
        Ok(())
    }
}

impl<S: AsyncBufRead + AsyncWrite + Send + Unpin> Mux for TcpMux<S> {
    fn advance(
        &mut self,
        cx: &mut Context<'_>,
        outbox: &mut Outbox,
        events: &mut Vec<MuxEvent>,
        may_read: bool,
    ) -> io::Result<()> {
        let now = Moment::default() + self.began.elapsed();
        if may_read {
            self.read(cx, now, events)?;
            while self.timer.as_mut().poll(cx).is_ready() {
                self.slices.keep_alive(now)?;
                self.timer.as_mut().reset(Instant::now() + KEEP_ALIVE_GAP);
            }
        }
        while let Poll::Ready(()) = frame::poll_write_all(cx, &mut self.connection, &mut self.writing)? {
            self.writing = self.slices.next_batch(now, outbox, events).into();
            if self.writing.is_empty() {
                break;
            }
        }
        Ok(())
    }

    fn cancel(&mut self, stream: u64) {
        self.slices.cancel(stream);
    }

    fn probe(&mut self) {
        self.slices.probe();
    }

    fn rtt(&self) -> Duration {
        self.slices.rtt()
    }

    fn welcome(&mut self) {
        self.on_welcome.take().into_iter().for_each(|act| act());
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{BufReader, duplex};
    use tokio::time::timeout;

    use super::super::Wire;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_handshake_that_sat_through_a_hang_counts_only_until_the_first_answer() {
        const USUAL: Duration = Duration::from_millis(100);
        let (near, far) = duplex(1024);
        let [mut worker, mut guard] = [(near, End::Worker, 99 * USUAL), (far, End::Guard, Duration::ZERO)]
            .map(|(stream, end, rtt)| Wire::new(TcpMux::new(BufReader::new(stream), end, rtt)));
        timeout(USUAL, worker.next_events()).await.ok();
        for wire in [&mut guard, &mut worker] {
            timeout(Duration::ZERO, wire.next_events()).await.ok();
        }
        assert_eq!(worker.mux.rtt(), USUAL);
    }

    #[tokio::test(start_paused = true)]
    async fn one_outage_does_not_count_as_the_round_trip_and_a_lasting_change_does() {
        const USUAL: Duration = Duration::from_millis(100);
        let (near, far) = duplex(1024);
        let mut muxes = [(near, End::Worker), (far, End::Guard)]
            .map(|(stream, end)| TcpMux::new(BufReader::new(stream), end, USUAL));
        muxes[0].slices.ping(Moment::default());
        let [mut worker, mut guard] = muxes.map(Wire::new);
        // Each later ping is one that the worker sends by itself.
        for (delay, expected) in [(40, 1), (1, 1), (8, 1), (8, 8)] {
            timeout(Duration::ZERO, worker.next_events()).await.ok();
            sleep(USUAL * delay).await;
            for wire in [&mut guard, &mut worker] {
                timeout(Duration::ZERO, wire.next_events()).await.ok();
            }
            assert_eq!(worker.mux.rtt(), USUAL * expected);
        }
    }
}
