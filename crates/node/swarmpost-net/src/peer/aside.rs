//! The replies that wait for a full connection, and whose turn it is. It does no I/O, and has no clock of its own.
//!
//! Half of each write goes to the circuit with the least waiting, which lets a push of any size pass a crowd. The other half
//! goes to the oldest circuit, so that work which has begun is finished. A circuit that is passed over is told so, or its
//! reader would give up and ask again, and it is given a frame before that word runs out. See journal/decisions/relays/full-links.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use swarmpost_base::codec;
use swarmpost_wire::peer::{Back, CircuitId, PeerFrame, QUEUE_WAIT_MAX};

/// Past this a circuit is reset. That costs one reader a retry, and a lost connection all of them.
const BYTES_MAX: usize = 64 << 20;
/// Larger than the frame of a text or of a stream's opening.
const LARGE_BYTES_MIN: usize = 4096;
/// Only frames under this pass once the write is full of those, or a crowd's openings would hold up the pings.
const TINY_BYTES_MAX: usize = 1024;
/// What waits here leaves in writes of about this long, and of these sizes. A ping waits behind one.
const TURN_TIME: Duration = Duration::from_millis(50);
const TURN_BYTES_MIN: usize = 16 * 1024;
const TURN_BYTES_MAX: usize = 128 * 1024;
/// So much behind an unfinished write clogs the connection. It keeps the socket fed while the node hears that it is clear.
const CLOGGED_BYTES_MIN: usize = 16 * 1024;
/// A circuit is told within two of these, which is well before any reader gives up.
const REVIEW_GAP: Duration = Duration::from_millis(200);
/// One that was told so long ago goes before the oldest, for one frame.
const OVERDUE_AFTER: Duration = Duration::from_secs(QUEUE_WAIT_MAX.as_secs() / 4);

/// One connection's. Times count from any fixed start.
pub struct Aside {
    /// The oldest first, and branches last.
    circuits: BTreeMap<CircuitId, Waiting>,
    by_bytes: BTreeSet<(usize, CircuitId)>,
    bytes: usize,
    /// In the order in which they became so. Some may since have been served or closed.
    overdue: VecDeque<CircuitId>,
    /// Those that have had a frame put in the next write, ahead of all that waits here.
    passing: BTreeSet<CircuitId>,
    /// How many more bytes have gone to the shortest than to the oldest.
    lead_of_shortest: isize,
    turn_bytes: usize,
    /// When the last write began, if it left something waiting.
    taken_at: Option<Duration>,
    reviewed_at: Duration,
}

#[derive(Default)]
struct Waiting {
    frames: VecDeque<(Back, usize)>,
    bytes: usize,
    standing: Standing,
}

/// How a circuit has fared since the last review.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Standing {
    #[default]
    New,
    Served,
    PassedOver,
    Told(Duration),
    Overdue,
}

impl Default for Aside {
    fn default() -> Self {
        Self {
            circuits: BTreeMap::new(),
            by_bytes: BTreeSet::new(),
            bytes: 0,
            overdue: VecDeque::new(),
            passing: BTreeSet::new(),
            lead_of_shortest: 0,
            turn_bytes: TURN_BYTES_MIN,
            taken_at: None,
            reviewed_at: Duration::ZERO,
        }
    }
}

impl Aside {
    /// All that waits.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether that, with the `write_bytes` of the next write, clogs a connection whose last write is unfinished.
    pub fn is_clogging(&self, write_bytes: usize) -> bool {
        self.bytes + write_bytes >= CLOGGED_BYTES_MIN
    }

    /// Keeps `frame` and says so, unless it is to join the next write, which has `write_bytes` so far.
    ///
    /// On a busy connection a circuit may put one small frame in each write. So first replies and texts seldom wait here.
    pub fn keeps(&mut self, frame: &PeerFrame, write_bytes: usize) -> bool {
        let &PeerFrame::Back(circuit, ref back) = frame else { return false };
        if self.circuits.is_empty() && write_bytes < self.turn_bytes {
            return false;
        }
        let bytes = codec::encoded_len(frame);
        let is_small =
            bytes < if write_bytes < 2 * self.turn_bytes { LARGE_BYTES_MIN } else { TINY_BYTES_MAX };
        let is_reply = matches!(back, Back::Reply { .. });
        if !self.circuits.contains_key(&circuit) && (!is_reply || is_small && self.passing.insert(circuit)) {
            return false;
        }
        let waiting = self.circuits.entry(circuit).or_default();
        self.by_bytes.remove(&(waiting.bytes, circuit));
        waiting.frames.push_back((back.clone(), bytes));
        waiting.bytes += bytes;
        self.by_bytes.insert((waiting.bytes, circuit));
        self.bytes += bytes;
        true
    }

    /// If too much waits, forgets the circuit that has the most. Its peer must be sent a reset.
    pub fn shed(&mut self) -> Option<CircuitId> {
        let &(_, circuit) = self.by_bytes.last().filter(|_| self.bytes > BYTES_MAX)?;
        self.forget(circuit);
        Some(circuit)
    }

    /// Drops what waits for a reader who has gone.
    pub fn forget(&mut self, circuit: CircuitId) {
        if let Some(waiting) = self.circuits.remove(&circuit) {
            self.by_bytes.remove(&(waiting.bytes, circuit));
            self.bytes -= waiting.bytes;
        }
    }

    /// Adds a turn's frames to the write that begins `now`. Call it as soon as the last has ended.
    pub fn take(&mut self, now: Duration, mut write: impl FnMut(PeerFrame)) {
        self.passing.clear();
        if let Some(last) = self.taken_at {
            let fitting = self.turn_bytes as f64 * TURN_TIME.div_duration_f64(now - last).min(2.0);
            self.turn_bytes = (fitting as usize).clamp(TURN_BYTES_MIN, TURN_BYTES_MAX);
        }
        let left_after = self.bytes.saturating_sub(self.turn_bytes);
        while self.bytes > left_after
            && let Some(frame) = self.next_frame()
        {
            write(frame);
        }
        self.taken_at = (self.bytes > 0).then_some(now);
        if self.bytes == 0 {
            self.overdue.clear();
        }
        if now >= self.reviewed_at + REVIEW_GAP {
            self.reviewed_at = now;
            self.review(now, write);
        }
    }

    fn next_frame(&mut self) -> Option<PeerFrame> {
        let is_for_shortest = self.lead_of_shortest <= 0;
        let circuit = if is_for_shortest { self.by_bytes.first()?.1 } else { self.longest_owed()? };
        let waiting = self.circuits.get_mut(&circuit)?;
        let (back, bytes) = waiting.frames.pop_front()?;
        self.by_bytes.remove(&(waiting.bytes, circuit));
        (waiting.bytes, waiting.standing) = (waiting.bytes - bytes, Standing::Served);
        self.bytes -= bytes;
        self.lead_of_shortest += if is_for_shortest { bytes.cast_signed() } else { -bytes.cast_signed() };
        if waiting.frames.is_empty() {
            self.circuits.remove(&circuit);
        } else {
            self.by_bytes.insert((waiting.bytes, circuit));
        }
        Some(PeerFrame::Back(circuit, back))
    }

    fn longest_owed(&mut self) -> Option<CircuitId> {
        let is_overdue = |circuit: &CircuitId| {
            self.circuits.get(circuit).is_some_and(|it| it.standing == Standing::Overdue)
        };
        std::iter::from_fn(|| self.overdue.pop_front()).find(is_overdue).or(self
            .circuits
            .keys()
            .next()
            .copied())
    }

    /// Tells those that have had nothing since the last review. While there are any, newcomers are told at once.
    fn review(&mut self, now: Duration, mut write: impl FnMut(PeerFrame)) {
        let is_slow = |it: &Waiting| !matches!(it.standing, Standing::New | Standing::Served);
        let is_slow = self.circuits.values().any(is_slow);
        for (&circuit, Waiting { standing, .. }) in &mut self.circuits {
            *standing = match *standing {
                Standing::Told(at) if now >= at + OVERDUE_AFTER => {
                    self.overdue.push_back(circuit);
                    Standing::Overdue
                }
                Standing::Told(_) | Standing::Overdue => continue,
                Standing::Served => Standing::PassedOver,
                Standing::New if !is_slow => Standing::PassedOver,
                Standing::New | Standing::PassedOver => {
                    write(PeerFrame::Back(circuit, Back::Queued));
                    Standing::Told(now)
                }
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITE_TIME: Duration = Duration::from_millis(100);

    fn reply(circuit: u64, bytes: usize) -> PeerFrame {
        PeerFrame::Back(CircuitId(circuit), Back::Reply { sealed: vec![0; bytes].into(), last: false })
    }

    /// A hundred readers with 96 kB each.
    fn crowded() -> Aside {
        let mut aside = Aside::default();
        assert!((0..600).all(|frame| aside.keeps(&reply(frame / 6, 16_000), TURN_BYTES_MAX)));
        aside
    }

    fn frames_of(aside: &mut Aside, writes: std::ops::Range<u32>) -> Vec<PeerFrame> {
        let mut frames = Vec::new();
        writes.for_each(|write| aside.take(write * WRITE_TIME, |frame| frames.push(frame)));
        frames
    }

    #[test]
    fn a_long_push_passes_a_crowd_on_the_newest_circuit_too() {
        let mut aside = crowded();
        frames_of(&mut aside, 0..10);
        assert!(aside.keeps(&reply(100, 9000), 0));
        assert!(frames_of(&mut aside, 10..13).contains(&reply(100, 9000)));
    }

    #[test]
    fn nothing_is_written_for_a_reader_who_has_gone() {
        let mut aside = crowded();
        (1..100).for_each(|circuit| aside.forget(CircuitId(circuit)));
        assert_eq!(frames_of(&mut aside, 0..10), vec![reply(0, 16_000); 6]);
        assert_eq!(aside.bytes(), 0);
    }

    #[test]
    fn every_reader_has_a_frame_or_a_word_within_half_a_second_and_a_quick_link_needs_no_words() {
        let circuit = |frame: &PeerFrame| if let PeerFrame::Back(it, _) = frame { Some(*it) } else { None };
        let mut aside = crowded();
        assert_eq!(BTreeSet::from_iter(frames_of(&mut aside, 0..5).iter().filter_map(circuit)).len(), 100);

        let (mut aside, mut frames) = (crowded(), 0);
        (0..200).for_each(|write| aside.take(Duration::from_millis(1000 + write), |_| frames += 1));
        assert_eq!((frames, aside.bytes()), (600, 0));
    }

    #[test]
    fn no_reader_goes_without_a_frame_for_as_long_as_it_would_wait() {
        let frames = frames_of(&mut crowded(), 0..QUEUE_WAIT_MAX.div_duration_f64(WRITE_TIME) as u32);
        assert!((0..100).all(|circuit| frames.contains(&reply(circuit, 16_000))));
    }

    #[test]
    fn a_stream_of_small_frames_does_not_pass_whole() {
        let mut aside = crowded();
        assert_eq!([(); 3].map(|()| aside.keeps(&reply(100, 2048), 0)), [false, true, true]);
    }
}
