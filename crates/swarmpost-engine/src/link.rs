//! One link to a relay, and the signs that it has stopped working.

use std::collections::BTreeSet;
use std::time::Duration;

use swarmpost_base::{Moment, NodeId};
use swarmpost_map::Contact;
use swarmpost_wire::link::{LinkId, TCP_BATCH_BYTES, probe_after};

/// What a probe is allowed beyond three round trips, while mail may be waiting on it, and otherwise.
const PROBE_SLACK: Duration = Duration::from_millis(300);
const IDLE_PROBE_SLACK: Duration = Duration::from_secs(10);
const STALL_SLACK: Duration = Duration::from_millis(700);
/// The least silence in mid-stream that counts against a guard, since a busy member also pauses.
const DRY_MIN: Duration = Duration::from_millis(1500);
const MUTE_SLACK: Duration = Duration::from_secs(3);
/// Requests in a row that a guard may take without a word, not even of a spare route.
const MUTE_REQUESTS: u32 = 3;
/// Onions lost short of a middle, after which a further onion buys the guard no more time.
const STRANDED_LOSSES: u32 = 3;
/// More than acknowledgments and keep-alives amount to between two looks.
const BUSY_BYTES: u64 = 1000;
/// What each byte of a TCP batch is allowed, since only a whole one is acknowledged: the time of a 16 kbit/s link.
const TCP_BYTE_TIME: Duration = Duration::from_micros(500);

/// What a link owes the worker.
#[derive(Clone, Copy)]
pub(crate) struct Owed {
    /// When the oldest onion that the guard lacks was queued, and the size of the largest.
    pub unsent: Option<(Moment, usize)>,
    /// Whether it lacks more than one, so that a single lost packet cannot explain silence.
    pub several: bool,
    /// Whether some reply has begun and not ended.
    pub mid_stream: bool,
    /// Whether a subscription is waiting for new mail.
    pub following: bool,
}

pub(crate) struct Link {
    pub id: LinkId,
    pub contact: Contact,
    pub dialled_at: Moment,
    pub up_at: Moment,
    pub rtt: Duration,
    /// The round trip without queues.
    pub least_rtt: Duration,
    pub tcp: bool,
    /// The version of the relay's map, once it has said that the pass is good.
    pub welcome: Option<u64>,
    /// Whether the relay itself has said anything, and not only its transport.
    pub spoke: bool,
    /// The relay has asked the worker to go elsewhere.
    pub leaving: bool,
    pub heard_at: Moment,
    /// When data, and not only acknowledgments, last arrived.
    pub busy_at: Moment,
    /// The middles that the guard has failed to reach since it last reached any. It may be cut off from them all.
    pub lost_middles: BTreeSet<NodeId>,
    /// As [`Link::judge`] last found.
    pub is_stranded: bool,
    pub received_bytes: u64,
    keeps_alive: bool,
    /// When the first of the requests that were met by silence ran out of time, and how many have.
    unanswered: Option<(Moment, u32)>,
    /// Since when, and for how many onions, it has been losing middles.
    stranded: Option<(Moment, u32)>,
}

impl Link {
    pub(crate) fn new(id: LinkId, contact: Contact, now: Moment) -> Self {
        Self {
            id,
            contact,
            dialled_at: now,
            up_at: now,
            rtt: Duration::ZERO,
            least_rtt: Duration::MAX,
            tcp: false,
            welcome: None,
            spoke: false,
            leaving: false,
            heard_at: now,
            busy_at: Moment::default(),
            lost_middles: BTreeSet::new(),
            is_stranded: false,
            received_bytes: 0,
            keeps_alive: false,
            unanswered: None,
            stranded: None,
        }
    }

    pub(crate) fn note_rtt(&mut self, rtt: Duration) {
        (self.rtt, self.least_rtt) = (rtt, self.least_rtt.min(rtt));
    }

    pub(crate) fn note_word(&mut self, now: Moment) {
        (self.spoke, self.heard_at, self.unanswered) = (true, now, None);
    }

    /// A frame has come that a middle sealed, so the guard does reach the network.
    pub(crate) fn note_middle_heard(&mut self) {
        self.stranded = None;
        self.lost_middles.clear();
    }

    pub(crate) fn note_middles_lost(&mut self, now: Moment, routes: &[[NodeId; 2]]) {
        self.lost_middles.extend(routes.iter().map(|[middle, _]| middle));
        self.stranded.get_or_insert((now, 0)).1 += 1;
    }

    /// The guard has a whole onion, and gets time to bring its answer.
    pub(crate) fn note_delivery(&mut self, now: Moment) {
        self.heard_at = now;
        if let Some((since, ..STRANDED_LOSSES)) = &mut self.stranded {
            *since = now;
        }
    }

    pub(crate) fn note_status(&mut self, now: Moment, silent_for: Duration, received_bytes: u64) {
        let heard_at = Moment(now.0.saturating_sub(silent_for.as_micros() as u64));
        // The handshake's bytes are no sign of a download.
        if self.keeps_alive && received_bytes >= self.received_bytes + BUSY_BYTES {
            self.busy_at = self.busy_at.max(heard_at);
        }
        (self.heard_at, self.received_bytes, self.keeps_alive) =
            (self.heard_at.max(heard_at), received_bytes, true);
    }

    pub(crate) fn note_late_request(&mut self, now: Moment) {
        self.unanswered.get_or_insert((now, 0)).1 += 1;
    }

    /// When to start looking for another guard, unless this one is heard from first.
    ///
    /// `doublings` lengthen the waits, so that a link that is slower than it seems is not replaced for ever.
    pub(crate) fn suspect_at(&self, owed: Owed, doublings: u32) -> Option<Moment> {
        self.silent_at(owed, doublings).into_iter().chain(self.stranded_at(owed, doublings)).min()
    }

    /// Notes whether all that is wrong with the guard is that it reaches no middle.
    pub(crate) fn judge(&mut self, now: Moment, owed: Owed, doublings: u32) {
        self.is_stranded =
            self.stranded.is_some() && self.silent_at(owed, doublings).is_none_or(|at| at > now);
    }

    fn stranded_at(&self, owed: Owed, doublings: u32) -> Option<Moment> {
        let (since, losses) = self.stranded?;
        // A subscription that stays open shows that the guard still reaches some middle.
        let is_telling = !owed.following && (losses >= STRANDED_LOSSES || owed.unsent.is_none());
        // If the middles themselves are down, no guard does better, so this wait keeps doubling.
        is_telling.then(|| since.max(self.busy_at) + (2 * self.rtt + STALL_SLACK) * (1 << doublings.min(8)))
    }

    fn silent_at(&self, owed: Owed, doublings: u32) -> Option<Moment> {
        let patience = 1 << doublings.min(3);
        let stalled = owed.unsent.map(|(since, bytes)| {
            let batch = if owed.several { TCP_BATCH_BYTES } else { bytes.min(TCP_BATCH_BYTES) };
            let upload = if self.tcp { TCP_BYTE_TIME * batch as u32 } else { Duration::ZERO };
            // Over TCP, one lost packet holds up every onion.
            let round_trips = self.rtt + self.least_rtt * if owed.several && !self.tcp { 1 } else { 2 };
            since.max(self.heard_at) + (round_trips + STALL_SLACK) * patience + upload
        });
        let dry = (owed.mid_stream && self.keeps_alive)
            .then(|| self.heard_at + (self.rtt + self.least_rtt).max(DRY_MIN) * patience);
        let mute_since = match self.unanswered {
            _ if !self.spoke => Some(self.up_at),
            Some((since, requests)) if requests >= MUTE_REQUESTS => Some(since),
            _ => None,
        };
        let mute = mute_since.map(|since| since.max(self.busy_at) + (4 * self.rtt + MUTE_SLACK) * patience);
        // An upload holds up a probe, and has a rule of its own.
        let following = owed.following && owed.unsent.is_none();
        let probe_wait = 3 * self.rtt + if following { PROBE_SLACK * patience } else { IDLE_PROBE_SLACK };
        let idle = self.keeps_alive.then(|| self.heard_at + probe_after(self.rtt, following) + probe_wait);
        [stalled, dry, mute, idle, self.leaving.then_some(self.up_at)].into_iter().flatten().min()
    }
}
