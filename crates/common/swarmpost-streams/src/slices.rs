//! Many streams on one stream of bytes, for networks that block UDP.
//!
//! The kernel keeps TCP's acknowledgments to itself, so the guard sends its own. Without them a worker could tell
//! neither a slow upload from a dead guard, nor when an onion had arrived.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use swarmpost_base::Moment;
use swarmpost_wire::link::TCP_BATCH_BYTES;

use crate::frame::{self, Deframer};
use crate::{CONTROL_STREAM, End, MuxEvent, Outbox, SILENCE_MAX, STREAMS_MAX, Turn, violation};

const SLICE_BYTES_MAX: usize = TCP_BATCH_BYTES + 32;
/// What two samples of one round trip may differ by, beyond half of it.
const JITTER: Duration = Duration::from_millis(50);
/// A handshake that took longer may have sat through a hang, so the round trip is measured again at once.
const DOUBTFUL_RTT: Duration = Duration::from_secs(1);
/// A link that has carried only its hello may be silent for this long. A worker can hold four, through a whole outage.
const UNUSED_PING_AFTER: Duration = Duration::from_secs(80);
/// A worker whose data has gone unanswered for this long adds no more. A packet is missing, and on a short queue new ones
/// can push each of its repeats out, so that the guard reads nothing though the link is full.
const STANDSTILL: Duration = Duration::from_secs(5);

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

/// One end of such a link.
pub struct Slices {
    end: End,
    deframer: Deframer,
    /// Streams that the worker has begun, and that the guard has not finished. The worker keeps the number of each
    /// one's last slice, from writing it until the guard has read it.
    open: BTreeMap<u64, Option<u64>>,
    /// The worker's `Data` slices, as written or as read.
    slices_up: u64,
    slices_acknowledged: u64,
    /// When the worker last had nothing unacknowledged.
    settled_at: Moment,
    /// Slices that go before any data.
    signals: Vec<u8>,
    pong_owed: bool,
    count_owed: bool,
    probe_owed: bool,
    heard: Moment,
    /// When the oldest unanswered ping was sent, and whether it went behind data.
    pinged: Option<(Moment, bool)>,
    /// The lesser of the last two samples.
    rtt: Duration,
    last_sample: Duration,
}

impl Slices {
    /// `rtt` is a first estimate.
    pub fn new(now: Moment, end: End, rtt: Duration) -> Self {
        let mut slices = Self {
            end,
            deframer: Deframer::default(),
            open: BTreeMap::new(),
            slices_up: 0,
            slices_acknowledged: 0,
            settled_at: now,
            signals: Vec::new(),
            pong_owed: false,
            count_owed: false,
            probe_owed: false,
            heard: now,
            pinged: None,
            rtt,
            last_sample: rtt,
        };
        if rtt > DOUBTFUL_RTT {
            slices.ping(now);
        }
        slices
    }

    /// Takes the next bytes that have come.
    pub fn read(&mut self, now: Moment, chunk: &[u8], events: &mut Vec<MuxEvent>) -> io::Result<()> {
        let mut slices = Vec::new();
        self.deframer.feed(chunk, SLICE_BYTES_MAX, |slice| slices.push(slice))?;
        self.heard = now;
        slices.into_iter().try_for_each(|slice| self.take(now, slice, events))
    }

    fn take(&mut self, now: Moment, slice: Slice, events: &mut Vec<MuxEvent>) -> io::Result<()> {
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
                let (sample, last) = (now - pinged, self.last_sample);
                // A ping that sat through an outage must not put off the search for another guard.
                (self.rtt, self.last_sample) = (sample.min(last), sample);
                // Nor may a figure outlast the queue or the outage behind it.
                if was_queued || sample.abs_diff(last) > self.rtt / 2 + JITTER {
                    self.ping(now);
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

    /// To be called every `KEEP_ALIVE_GAP`. The worker pings at that pace, since in a long download the guard would hear
    /// nothing else from it.
    pub fn keep_alive(&mut self, now: Moment) -> io::Result<()> {
        if now - self.heard > SILENCE_MAX {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let is_unused = self.slices_up <= 1 && now - self.heard < UNUSED_PING_AFTER;
        if self.end == End::Worker && !is_unused {
            self.ping(now);
        }
        Ok(())
    }

    /// Measures the round trip.
    pub fn ping(&mut self, now: Moment) {
        frame::append(&Slice::Ping, &mut self.signals);
        self.pinged.get_or_insert((now, self.slices_up > self.slices_acknowledged));
    }

    /// What to write next, which is empty if nothing waits.
    pub fn next_batch(&mut self, now: Moment, outbox: &mut Outbox, events: &mut Vec<MuxEvent>) -> Vec<u8> {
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
        if self.slices_acknowledged >= self.slices_up {
            self.settled_at = now;
        } else if self.end == End::Worker && now > self.settled_at.max(self.heard) + STANDSTILL {
            return batch;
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
                        self.ping(now);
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

    /// Abandons both directions of a stream.
    pub fn cancel(&mut self, stream: u64) {
        if self.open.remove(&stream).is_some() {
            frame::append(&Slice::Cancel(stream), &mut self.signals);
        }
    }

    /// Sends a probe ahead of all data.
    pub fn probe(&mut self) {
        self.probe_owed = true;
    }

    /// The round trip.
    pub fn rtt(&self) -> Duration {
        self.rtt
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Class;

    #[test]
    fn an_upload_that_stands_still_adds_nothing_until_its_guard_is_heard() {
        let at = |seconds| Moment::default() + Duration::from_secs(seconds);
        let [mut worker, mut guard] = [End::Worker, End::Guard].map(|end| Slices::new(at(0), end, JITTER));
        let (mut outbox, events) = (Outbox::default(), &mut Vec::new());
        outbox.push(1, Class::Text, &vec![0u8; 10 * TCP_BATCH_BYTES], 0);
        let first = worker.next_batch(at(60), &mut outbox, events);
        assert!(first.len() >= TCP_BATCH_BYTES, "an idle link is no standstill");
        assert!(worker.next_batch(at(64), &mut outbox, events).len() >= TCP_BATCH_BYTES);
        assert_eq!(worker.next_batch(at(66), &mut outbox, events).len(), 0);
        worker.probe();
        assert!((1..10).contains(&worker.next_batch(at(67), &mut outbox, events).len()));

        guard.read(at(68), &first, events).unwrap();
        worker.read(at(69), &guard.next_batch(at(68), &mut Outbox::default(), events), events).unwrap();
        assert!(worker.next_batch(at(69), &mut outbox, events).len() >= TCP_BATCH_BYTES);
    }
}
