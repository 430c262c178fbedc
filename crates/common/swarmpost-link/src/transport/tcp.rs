//! Streams over one TLS connection, for networks that block UDP.
//!
//! The kernel keeps TCP's acknowledgments to itself, so the guard sends its own. Without them a worker could tell
//! neither a slow upload from a dead guard, nor when an onion had arrived.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_wire::link::{KEEP_ALIVE_GAP, TCP_BATCH_BYTES};
use tokio::io::{AsyncBufRead, AsyncWrite};
use tokio::time::{Instant, Sleep, sleep};

use super::{CONTROL_STREAM, End, Mux, MuxEvent, Outbox, SILENCE_MAX, STREAMS_MAX, Turn};
use crate::frame::{self, Deframer};
use crate::violation;

const SLICE_BYTES_MAX: usize = TCP_BATCH_BYTES + 32;
/// The most slices that are read in one pass, so that one link cannot hold up the thread.
const SLICES_READ_MAX: usize = 64;
/// What two samples of one round trip may differ by, beyond half of it.
const JITTER: Duration = Duration::from_millis(50);
/// A link that has carried only its hello may be silent for this long. A worker can hold four, through a whole outage.
const UNUSED_PING_AFTER: Duration = Duration::from_secs(80);

#[derive(Serialize, Deserialize)]
enum Slice {
    Data {
        stream: u64,
        last: bool,
        bytes: Bytes,
    },
    Cancel(u64),
    Ping,
    Pong,
    /// How many `Data` slices the guard has read in all.
    Read(u64),
    Probe,
}

/// Streams over one byte stream.
pub struct TcpMux<S> {
    connection: S,
    end: End,
    deframer: Deframer,
    /// Streams that the worker has begun, and that the guard has not finished. The worker keeps the number of each
    /// one's last slice, from writing it until the guard has read it.
    open: BTreeMap<u64, Option<u64>>,
    /// The worker's `Data` slices, as written or as read.
    slices_up: u64,
    slices_acknowledged: u64,
    /// Slices that go before any data.
    signals: Vec<u8>,
    pong_owed: bool,
    count_owed: bool,
    probe_owed: bool,
    writing: Bytes,
    heard: Instant,
    /// When the oldest unanswered ping was sent, and whether it went behind data.
    pinged: Option<(Instant, bool)>,
    /// The lesser of the last two samples.
    rtt: Duration,
    last_sample: Duration,
    timer: Pin<Box<Sleep>>,
}

impl<S: AsyncBufRead + AsyncWrite + Send + Unpin> TcpMux<S> {
    /// `rtt` is a first estimate.
    pub fn new(connection: S, end: End, rtt: Duration) -> Self {
        Self {
            connection,
            end,
            deframer: Deframer::default(),
            open: BTreeMap::new(),
            slices_up: 0,
            slices_acknowledged: 0,
            signals: Vec::new(),
            pong_owed: false,
            count_owed: false,
            probe_owed: false,
            writing: Bytes::new(),
            heard: Instant::now(),
            pinged: None,
            rtt,
            last_sample: rtt,
            timer: Box::pin(sleep(KEEP_ALIVE_GAP)),
        }
    }

    fn read(&mut self, cx: &mut Context<'_>, events: &mut Vec<MuxEvent>) -> io::Result<()> {
        for _ in 0..SLICES_READ_MAX {
            let mut slices = Vec::new();
            let fed = self
                .deframer
                .poll_feed(cx, &mut self.connection, SLICE_BYTES_MAX, |slice| slices.push(slice));
            if fed?.is_pending() {
                return Ok(());
            }
            self.heard = Instant::now();
            for slice in slices {
                self.take(slice, events)?;
            }
        }
        cx.waker().wake_by_ref();
        Ok(())
    }

    fn take(&mut self, slice: Slice, events: &mut Vec<MuxEvent>) -> io::Result<()> {
        match slice {
            Slice::Data { stream, last, bytes } => {
                match self.end {
                    End::Guard => {
                        (self.slices_up, self.count_owed) = (self.slices_up + 1, true);
                        self.open.insert(stream, None);
                        if self.open.len() > STREAMS_MAX + 1 {
                            return Err(violation("too many streams"));
                        }
                    }
                    End::Worker if last => drop(self.open.remove(&stream)),
                    End::Worker => {}
                }
                events.push(MuxEvent::Data(stream, bytes));
                events.extend(last.then_some(MuxEvent::End(stream)));
            }
            Slice::Cancel(stream) => {
                events.extend(self.open.remove(&stream).map(|_| MuxEvent::Cancelled(stream)));
            }
            Slice::Probe => events.push(MuxEvent::Probe),
            Slice::Ping => self.pong_owed = true,
            Slice::Pong => {
                let Some((pinged, was_queued)) = self.pinged.take() else { return Ok(()) };
                let (sample, last) = (pinged.elapsed(), self.last_sample);
                // A ping that sat through an outage must not put off the search for another guard.
                (self.rtt, self.last_sample) = (sample.min(last), sample);
                // Nor may a figure outlast the queue or the outage behind it.
                if was_queued || sample.abs_diff(last) > self.rtt / 2 + JITTER {
                    self.ping();
                }
            }
            Slice::Read(_) if self.end == End::Guard => return Err(violation("only a guard counts slices")),
            Slice::Read(count) => {
                self.slices_acknowledged = count;
                for (&stream, last_slice) in &mut self.open {
                    if last_slice.take_if(|number| *number <= count).is_some() {
                        events.push(MuxEvent::Delivered(stream));
                    }
                }
            }
        }
        Ok(())
    }

    /// The worker pings at a steady pace, since in a long download the guard would hear nothing else from it.
    fn keep_alive(&mut self, cx: &mut Context<'_>) -> io::Result<()> {
        while self.timer.as_mut().poll(cx).is_ready() {
            if self.heard.elapsed() > SILENCE_MAX {
                return Err(io::ErrorKind::TimedOut.into());
            }
            let is_unused = self.slices_up <= 1 && self.heard.elapsed() < UNUSED_PING_AFTER;
            if self.end == End::Worker && !is_unused {
                self.ping();
            }
            self.timer.as_mut().reset(Instant::now() + KEEP_ALIVE_GAP);
        }
        Ok(())
    }

    fn ping(&mut self) {
        frame::append(&Slice::Ping, &mut self.signals);
        self.pinged.get_or_insert((Instant::now(), self.slices_up > self.slices_acknowledged));
    }

    fn next_batch(&mut self, outbox: &mut Outbox, events: &mut Vec<MuxEvent>) -> Vec<u8> {
        let mut batch = std::mem::take(&mut self.signals);
        if std::mem::take(&mut self.pong_owed) {
            frame::append(&Slice::Pong, &mut batch);
        }
        if std::mem::take(&mut self.probe_owed) {
            frame::append(&Slice::Probe, &mut batch);
        }
        if std::mem::take(&mut self.count_owed) {
            frame::append(&Slice::Read(self.slices_up), &mut batch);
        }
        for Turn { stream, .. } in outbox.turns() {
            let room = TCP_BATCH_BYTES.saturating_sub(batch.len());
            if room == 0 {
                break;
            }
            if self.end == End::Worker && !self.open.contains_key(&stream) && self.open.len() > STREAMS_MAX {
                continue;
            }
            let mut bytes = Vec::new();
            let last = outbox.drain(stream, events, |message, _| {
                bytes.extend_from_slice(&message.split_to(message.len().min(room - bytes.len())));
            });
            frame::append(&Slice::Data { stream, last, bytes: bytes.into() }, &mut batch);
            match self.end {
                End::Worker => {
                    self.slices_up += 1;
                    self.open.insert(stream, last.then_some(self.slices_up));
                    // An upload's own queue can make the round trip many times what it was.
                    if !last && stream != CONTROL_STREAM && self.pinged.is_none() {
                        self.ping();
                    }
                }
                End::Guard if last => {
                    self.open.remove(&stream);
                    events.push(MuxEvent::Delivered(stream));
                }
                End::Guard => {}
            }
        }
        batch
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
        if may_read {
            self.read(cx, events)?;
            self.keep_alive(cx)?;
        }
        while let Poll::Ready(()) = frame::poll_write_all(cx, &mut self.connection, &mut self.writing)? {
            self.writing = self.next_batch(outbox, events).into();
            if self.writing.is_empty() {
                break;
            }
        }
        Ok(())
    }

    fn cancel(&mut self, stream: u64) {
        if self.open.remove(&stream).is_some() {
            frame::append(&Slice::Cancel(stream), &mut self.signals);
        }
    }

    fn probe(&mut self) {
        self.probe_owed = true;
    }

    fn rtt(&self) -> Duration {
        self.rtt
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{BufReader, duplex};
    use tokio::time::timeout;

    use super::super::Wire;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_outage_does_not_count_as_the_round_trip_and_a_lasting_change_does() {
        const USUAL: Duration = Duration::from_millis(100);
        let (near, far) = duplex(1024);
        let mut muxes = [(near, End::Worker), (far, End::Guard)]
            .map(|(stream, end)| TcpMux::new(BufReader::new(stream), end, USUAL));
        muxes[0].ping();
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
