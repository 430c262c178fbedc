//! One direction of a connection: its segments cross the link, and their acknowledgments cross back.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::mpsc::{self, OwnedPermit},
    time::{Instant, sleep_until},
};

use super::{
    Direction, HEADER_BYTES, Path, read_segment,
    sender::{Packet, Sender},
};
use crate::insert_by_time;

/// Linux's largest receive buffer, of 6 MB.
const RECEIVE_SEGMENTS: usize = 4096;
const ACKNOWLEDGMENT_DELAY: Duration = Duration::from_millis(40);

/// A segment's data, with its place in the receive buffer.
type Segment = (Vec<u8>, OwnedPermit<Vec<u8>>);

pub async fn relay(
    path: &Path,
    direction: Direction,
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let (buffer, mut received) = mpsc::channel::<Vec<u8>>(RECEIVE_SEGMENTS);
    let (written, to_send) = mpsc::channel(1);
    let read = async move {
        while let Ok(place) = buffer.clone().reserve_owned().await
            && let Some(data) = read_segment(path, &mut from).await
            && written.send((data, place)).await.is_ok()
        {}
        Ok(())
    };
    let write = async {
        while let Some(data) = received.recv().await {
            to.write_all(&data).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(read, Flow::new(path, direction).carry(to_send), write).map(drop)
}

struct Flow<'a> {
    path: &'a Path,
    direction: Direction,
    sender: Sender,
    /// What the receiver has yet to pass on, and which of it is there.
    undelivered: BTreeMap<u64, Segment>,
    early: BTreeSet<u64>,
    crossing: VecDeque<(Instant, Packet)>,
    /// Arrivals that no acknowledgment on its way tells of. Each one tells of all, so a lost one's stay here.
    untold: Vec<Packet>,
    acknowledge_at: Option<Instant>,
    acknowledgments: VecDeque<(Instant, Vec<Packet>)>,
}

impl<'a> Flow<'a> {
    fn new(path: &'a Path, direction: Direction) -> Self {
        let segment_bytes = path.state().shaper.mtu() - HEADER_BYTES;
        Self {
            path,
            direction,
            sender: Sender::new(
                segment_bytes,
                Duration::from_secs_f64(path.state().shaper.rtt()),
                Instant::now(),
            ),
            undelivered: BTreeMap::new(),
            early: BTreeSet::new(),
            crossing: VecDeque::new(),
            untold: Vec::new(),
            acknowledge_at: None,
            acknowledgments: VecDeque::new(),
        }
    }

    async fn carry(mut self, mut to_send: mpsc::Receiver<Segment>) -> io::Result<()> {
        let (mut segments, mut is_open) = (0, true);
        while is_open || !self.sender.is_done() {
            let next = self.deadline();
            // Timers round up to a millisecond, which a `lan` link must not pay.
            if next.is_none_or(|next| next > Instant::now()) {
                tokio::select! {
                    biased;
                    segment = to_send.recv(), if is_open && self.sender.wants_data() => match segment {
                        Some(segment) => {
                            segments += 1;
                            self.sender.add(segments, segment.0.len(), Instant::now());
                            self.undelivered.insert(segments, segment);
                        }
                        None => is_open = false,
                    },
                    () = sleep_until(next.unwrap_or_else(Instant::now)), if next.is_some() => {}
                }
            }
            self.step(Instant::now())?;
        }
        Ok(())
    }

    fn deadline(&self) -> Option<Instant> {
        let arrivals =
            [self.crossing.front().map(|next| next.0), self.acknowledgments.front().map(|next| next.0)];
        arrivals.into_iter().chain([self.acknowledge_at, self.sender.deadline()]).flatten().min()
    }

    fn step(&mut self, now: Instant) -> io::Result<()> {
        while let Some((_, packet)) = self.crossing.pop_front_if(|(arrival, _)| *arrival <= now) {
            let is_in_order = self.receive(packet);
            if !is_in_order || self.acknowledge_at.replace(now + ACKNOWLEDGMENT_DELAY).is_some() {
                self.acknowledge()?;
            }
        }
        if self.acknowledge_at.is_some_and(|due| due <= now) {
            self.acknowledge()?;
        }
        while let Some((_, arrived)) = self.acknowledgments.pop_front_if(|(arrival, _)| *arrival <= now) {
            self.sender.acknowledge(&arrived, now);
        }
        while let Some(packet) = self.sender.next(now) {
            let bytes = packet.bytes + HEADER_BYTES;
            let arrival = self.path.offer(self.direction, bytes)?.filter(|_| {
                let state = self.path.state();
                !state.loses_full_segments || bytes < state.shaper.mtu()
            });
            arrival.into_iter().for_each(|arrival| insert_by_time(&mut self.crossing, (arrival, packet)));
        }
        Ok(())
    }

    /// Returns whether the packet was the next one, with no gap before or after it.
    fn receive(&mut self, packet: Packet) -> bool {
        let is_in_order = self.early.is_empty() && self.undelivered.keys().next() == Some(&packet.segment);
        self.untold.push(packet);
        self.early.extend(self.undelivered.contains_key(&packet.segment).then_some(packet.segment));
        while let Some(first) = self.undelivered.first_entry().filter(|first| self.early.remove(first.key()))
        {
            let (data, place) = first.remove();
            place.send(data);
        }
        is_in_order
    }

    fn acknowledge(&mut self) -> io::Result<()> {
        self.acknowledge_at = None;
        if let Some(arrival) = self.path.offer(self.direction.reversed(), HEADER_BYTES)? {
            // It tells all that those which it passes would have.
            self.acknowledgments
                .iter_mut()
                .rev()
                .take_while(|(at, _)| *at > arrival)
                .for_each(|(at, _)| *at = arrival);
            self.acknowledgments.push_back((arrival, std::mem::take(&mut self.untold)));
        }
        Ok(())
    }
}
