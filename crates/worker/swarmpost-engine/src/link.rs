//! One link to a relay, and when it falls into doubt.

use std::collections::BTreeSet;
use std::time::Duration;

use swarmpost_base::{Moment, NodeId};
use swarmpost_wire::link::{LinkId, PULSE_GAP, Rates, TCP_BATCH_BYTES, next_word_after, pulse_missed_after};

use crate::budget::DIAL_BYTES;
use crate::context::RelayKey;
use crate::timing::{self, LAG_MIN, PATIENCE, PAUSE, PROBE_GAP};

/// Requests in a row whose loss chance does not explain.
const LOSSES_BY_CHANCE: u32 = 3;
/// More than acknowledgments and keep-alives amount to between two looks.
const BUSY_BYTES: u64 = 1000;
/// A download that has missed this many packets has paused.
const PAUSE_PACKETS: u32 = 4;
const PACKET_BYTES: f64 = 1400.0;
/// What one takes at 50 kbit/s.
const NARROW_PACKET_TIME: Duration = Duration::from_millis(220);
/// The same at 150 kbit/s.
const WIDE_PACKET_TIME: Duration = Duration::from_millis(73);
/// Bytes a second that a TCP batch is allowed, since no probe can pass it: those of a 16 kbit/s link.
const TCP_RATE_MIN: f64 = 2000.0;

/// What a link owes the worker.
#[derive(Clone, Copy)]
pub(crate) struct Owed {
    /// When the oldest onion that the guard lacks was queued, and the size of them all.
    pub unsent: Option<(Moment, usize)>,
    /// Whether some reply has begun and not ended, or is next in a download.
    pub mid_stream: bool,
    /// Whether a subscription is waiting for new mail.
    pub following: bool,
    /// Whether any request is open.
    pub anything: bool,
}

impl Owed {
    /// Whether more than a subscription is waiting.
    pub(crate) fn is_urgent(self) -> bool {
        self.mid_stream || self.unsent.is_some()
    }
}

/// What is wrong with a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trouble {
    /// It owes something, and nothing comes. The guard or the worker's own link may be why.
    Silent,
    /// The same, but what it owes is the rest of a reply, which a later hop may be holding up.
    Paused,
    /// The guard answers, but brings no reply, or has asked the worker to leave.
    Useless,
}

/// What a crowded guard has last said of a wait.
#[derive(Clone, Copy)]
pub(crate) struct InLine {
    /// When the turn may come.
    pub turn_at: Moment,
    /// When the guard's next word is late.
    pub until: Moment,
}

pub(crate) struct Link {
    pub id: LinkId,
    pub key: RelayKey,
    pub dialled_at: Moment,
    /// The smoothed round trip, with its queues, and the least that it has been.
    pub rtt: Duration,
    pub least_rtt: Duration,
    pub tcp: bool,
    pub pulse_gap: Duration,
    /// Whether the relay itself has said anything, and not only its transport.
    pub spoke: bool,
    pub is_welcome: bool,
    /// Its place in a crowded guard's line.
    pub in_line: Option<InLine>,
    /// Whether it is a dial whose turn has come.
    pub is_called: bool,
    /// Whether it has ever brought a member's reply.
    pub has_answered: bool,
    /// Whether it has brought some of a map that the worker lacked.
    pub has_brought_map: bool,
    /// The relay has asked the worker to go elsewhere, or its stream has stopped.
    pub leaving: bool,
    /// The guard has said that another may reach more of the network.
    pub is_hampered: bool,
    /// What it has last said of the all-clear.
    pub all_clear: Option<bool>,
    /// When the relay itself last said anything, or else when the handshake ended.
    pub spoke_at: Moment,
    /// When the guard began to run, if that was just before the dial.
    pub guard_started_at: Option<Moment>,
    pub heard_at: Moment,
    /// When the guard last showed that it hears the worker.
    pub reached_at: Moment,
    pub asked_at: Moment,
    /// When the silence that is being probed began, and when the last that outlasted a probe ended.
    pub doubted_since: Option<Moment>,
    pub resumed_at: Moment,
    /// When the one before that did.
    resumed_earlier_at: Moment,
    /// When the device itself last fell behind, so that answers may have come and be waiting in it.
    pub lagged_at: Moment,
    /// When the transport last said what it has received.
    status_at: Moment,
    /// When the present download began.
    flowing_since: Moment,
    /// What a few packets take at the link's rate, if that is known.
    packets_time: Option<Duration>,
    /// What one takes on its way up.
    packet_up_time: Duration,
    /// When data, and not only acknowledgments, last arrived on this link.
    pub flowed_at: Moment,
    /// The same on either link, since the two share their queues.
    pub busy_at: Moment,
    /// Unknown where the transport keeps no statistics.
    pub received_bytes: Option<u64>,
    /// How many of them are accounted for: stored, or paid for as lost.
    pub settled_bytes: u64,
    /// The middles that the guard has failed to reach since it last reached any.
    pub lost_middles: BTreeSet<NodeId>,
    /// Since when, and for how many onions, it has been losing middles.
    losing: Option<(Moment, u32)>,
    /// When the last of the requests that it met without a word ran out of time, and how many have.
    ignoring: Option<(Moment, u32)>,
}

impl Link {
    pub(crate) fn new(id: LinkId, key: RelayKey, now: Moment) -> Self {
        Self {
            id,
            key,
            dialled_at: now,
            rtt: Duration::ZERO,
            least_rtt: Duration::ZERO,
            tcp: false,
            pulse_gap: PULSE_GAP,
            spoke: false,
            is_welcome: false,
            in_line: None,
            is_called: false,
            has_answered: false,
            has_brought_map: false,
            leaving: false,
            is_hampered: false,
            all_clear: None,
            spoke_at: now,
            guard_started_at: None,
            heard_at: now,
            reached_at: now,
            asked_at: now,
            doubted_since: None,
            resumed_at: Moment::default(),
            resumed_earlier_at: Moment::default(),
            lagged_at: Moment::default(),
            status_at: Moment::default(),
            flowing_since: now,
            packets_time: None,
            packet_up_time: Duration::ZERO,
            flowed_at: Moment::default(),
            busy_at: Moment::default(),
            received_bytes: None,
            settled_bytes: 0,
            lost_middles: BTreeSet::new(),
            losing: None,
            ignoring: None,
        }
    }

    /// The link that a dial has become.
    pub(crate) fn come_up(self, now: Moment, rtt: Duration) -> Self {
        Self { rtt, least_rtt: rtt, dialled_at: self.dialled_at, ..Self::new(self.id, self.key, now) }
    }

    /// What a link that has ended brought for nothing, beyond the price of its dial.
    pub(crate) fn wasted_bytes(&self) -> usize {
        let bytes = self.received_bytes.filter(|_| !self.has_answered && !self.has_brought_map).unwrap_or(0);
        (bytes as usize).saturating_sub(DIAL_BYTES / 2)
    }

    /// Says since when its silence is being probed, if it is.
    pub(crate) fn note_doubt(&mut self, now: Moment, since: Option<Moment>) {
        let ended = std::mem::replace(&mut self.doubted_since, since).filter(|_| since.is_none());
        if ended.is_some_and(|since| now > since + timing::echo(self.rtt) + PAUSE) {
            self.resumed_earlier_at = std::mem::replace(&mut self.resumed_at, now);
        }
    }

    /// Whether the last silence explains the wait of a read that nothing else has since `explained_until`. On TCP a lost
    /// read itself passes for a standstill, again and again, so only one counts.
    pub(crate) fn has_held_up(&self, explained_until: Moment) -> bool {
        !self.tcp || self.resumed_earlier_at <= explained_until + PAUSE
    }

    /// The device has stalled. That counts once after any data, or one that always wakes late would never ask again.
    pub(crate) fn note_own_stall(&mut self, now: Moment) {
        if self.flowed_at >= self.lagged_at {
            self.lagged_at = now;
        }
    }

    /// The guard says how long the wait in its line is, or with 0 that it is over.
    pub(crate) fn note_line(&mut self, now: Moment, wait_ms: u32, rtt: Duration) {
        let turn_at = now + Duration::from_millis(wait_ms.into());
        let until = now + next_word_after(wait_ms) + timing::outage(rtt);
        (self.in_line, self.heard_at) = ((wait_ms > 0).then_some(InLine { turn_at, until }), now);
    }

    /// Its place in line, unless the guard has fallen silent.
    pub(crate) fn place_in_line(&self, now: Moment) -> Option<InLine> {
        self.in_line.filter(|place| now < place.until)
    }

    pub(crate) fn note_word(&mut self, now: Moment) {
        (self.spoke, self.spoke_at, self.heard_at, self.ignoring) = (true, now, now, None);
    }

    /// A frame of `bytes` has come that a middle sealed, so the guard does reach the network.
    pub(crate) fn note_middle_heard(&mut self, now: Moment, bytes: usize) {
        if bytes as u64 >= BUSY_BYTES {
            self.flowed_at = now;
        }
        self.losing = None;
        self.lost_middles.clear();
    }

    pub(crate) fn note_middles_lost(&mut self, now: Moment, routes: &[[NodeId; 2]]) {
        self.lost_middles.extend(routes.iter().map(|[middle, _]| middle));
        self.losing.get_or_insert((now, 0)).1 += 1;
    }

    /// The guard has a whole onion, and gets time to bring its answer.
    pub(crate) fn note_delivery(&mut self, now: Moment) {
        (self.heard_at, self.reached_at) = (now, now);
        if let Some((since, ..LOSSES_BY_CHANCE)) = &mut self.losing {
            *since = now;
        }
    }

    pub(crate) fn note_late_request(&mut self, now: Moment) {
        let (at, count) = self.ignoring.get_or_insert((now, 0));
        if *count < LOSSES_BY_CHANCE {
            (*at, *count) = (now, *count + 1);
        }
    }

    /// One read has timed out again and again, by several routes. Unless other data flows, the guard's stream has stopped.
    pub(crate) fn note_stalled_read(&mut self, now: Moment, first_late_at: Moment) {
        self.leaving |=
            self.has_statistics() && self.dialled_at < first_late_at && self.flowed_at + PATIENCE < now;
    }

    pub(crate) fn note_status(
        &mut self,
        now: Moment,
        silent_for: Duration,
        received_bytes: u64,
        rates: Rates,
    ) {
        self.status_at = now;
        let packet_time = |rate: u64| Duration::from_secs_f64(PACKET_BYTES / rate.max(1) as f64);
        self.packets_time = rates.down.map(|rate| PAUSE_PACKETS * packet_time(rate));
        self.packet_up_time = rates.up.map(packet_time).unwrap_or_default();
        let heard_at = Moment(now.0.saturating_sub(silent_for.as_micros() as u64));
        // A frame that is handed over long after the last packet has waited in the device.
        if self.flowed_at > heard_at + LAG_MIN {
            self.lagged_at = self.lagged_at.max(self.flowed_at);
        }
        // The handshake's bytes are no sign of a download.
        if self
            .received_bytes
            .replace(received_bytes)
            .is_some_and(|before| received_bytes >= before + BUSY_BYTES)
        {
            if heard_at > self.flowed_at + 2 * PAUSE {
                self.flowing_since = heard_at;
            }
            (self.flowed_at, self.busy_at) = (self.flowed_at.max(heard_at), self.busy_at.max(heard_at));
        }
        self.heard_at = self.heard_at.max(heard_at);
    }

    /// This link's answers wait behind whatever `other` is bringing.
    pub(crate) fn share_queue_with(&mut self, other: &Self, now: Moment) {
        self.busy_at = self.busy_at.max(other.flowed_at);
        if now <= other.flowed_at + other.rtt {
            self.rtt = self.rtt.max(other.rtt);
        }
    }

    /// This link's probes wait behind the upload that `other` owes, if the way up is narrow.
    pub(crate) fn wait_behind_upload(&mut self, other: &Self, owed: Owed) {
        let is_long = |(_, bytes)| bytes as f64 > f64::from(PAUSE_PACKETS) * PACKET_BYTES;
        if other.is_way_up_narrow() && other.doubted_since.is_none() && owed.unsent.is_some_and(is_long) {
            self.rtt = self.rtt.max(other.rtt);
        }
    }

    /// When a follower asks for a sign of life, with one probe. Most missed pulses are only lost packets.
    pub(crate) fn pulse_missed_at(&self, owed: Owed) -> Option<Moment> {
        owed.following.then(|| self.heard_at + pulse_missed_after(self.pulse_gap, self.rtt))
    }

    pub(crate) fn trouble(&self, now: Moment, owed: Owed) -> Option<Trouble> {
        self.troubles(owed).find(|(at, _)| *at <= now).map(|(_, trouble)| trouble)
    }

    pub(crate) fn is_silent(&self, now: Moment, owed: Owed) -> bool {
        self.troubles(owed).any(|(at, trouble)| at <= now && trouble != Trouble::Useless)
    }

    /// When each trouble begins, unless the guard does better first.
    pub(crate) fn troubles(&self, owed: Owed) -> impl Iterator<Item = (Moment, Trouble)> {
        let paused_at = owed.mid_stream.then(|| self.heard_at + self.pause());
        [
            (self.useless_at(owed), Trouble::Useless),
            (self.silent_at(owed), Trouble::Silent),
            (paused_at, Trouble::Paused),
        ]
        .into_iter()
        .filter_map(|(at, trouble)| Some((at?, trouble)))
    }

    /// Whether it is TCP, with more than a few packets on their way. Those of a stream that was given up count too.
    pub(crate) fn is_in_tcp_transfer(&self, owed: Owed) -> bool {
        let was_downloading = self.heard_at <= self.flowed_at + PROBE_GAP;
        let is_held_up = |(_, bytes)| bytes >= TCP_BATCH_BYTES || was_downloading;
        self.tcp && (owed.mid_stream || owed.unsent.is_some_and(is_held_up))
    }

    /// Without them, a slow frame looks like none.
    pub(crate) fn has_statistics(&self) -> bool {
        self.status_at >= self.heard_at
    }

    /// Whether the link was full until it fell silent. A download that is still gathering speed pauses by itself.
    pub(crate) fn was_full(&self) -> bool {
        let has_lasted = self.flowed_at >= self.flowing_since + 2 * self.least_rtt;
        self.has_statistics() && !self.tcp && has_lasted && self.heard_at <= self.flowed_at + PROBE_GAP
    }

    /// Whether a handshake takes long enough on the way up to hold back all else.
    pub(crate) fn is_way_up_narrow(&self) -> bool {
        self.packet_up_time > NARROW_PACKET_TIME
    }

    /// Whether a handshake's time is so much its round trip that a second beside it adds little.
    pub(crate) fn is_long_and_wide(&self) -> bool {
        self.least_rtt >= timing::COPIES_FROM && self.packet_up_time < WIDE_PACKET_TIME
    }

    /// How long the first of so many bytes may take to show, beyond a round trip.
    pub(crate) fn batch_time(&self, bytes: usize) -> Duration {
        let batch = if self.tcp { bytes.min(TCP_BATCH_BYTES) } else { 0 };
        Duration::from_secs_f64(batch as f64 / TCP_RATE_MIN)
    }

    fn pause(&self) -> Duration {
        let usual = (self.rtt / 2).max(PAUSE);
        self.packets_time.filter(|_| self.was_full()).map_or(usual, |time| time.max(2 * PROBE_GAP))
    }

    fn silent_at(&self, owed: Owed) -> Option<Moment> {
        let patience = timing::echo(self.rtt).max(PAUSE);
        let upload = owed.unsent.map(|(since, bytes)| {
            since.max(self.heard_at) + patience + self.packet_up_time + self.batch_time(bytes)
        });
        // Only the handshake has been timed so far, and it may have sat through a hang.
        let welcome = (!self.spoke).then(|| self.heard_at + patience.min(timing::REST));
        let pulse = self.pulse_missed_at(owed).map(|at| at + timing::echo(self.rtt));
        [upload, welcome, pulse].into_iter().flatten().min()
    }

    fn useless_at(&self, owed: Owed) -> Option<Moment> {
        let patience = timing::reply(self.rtt);
        // A subscription that stays open shows that the guard still reaches some middle.
        let is_telling = |losses| !owed.following && (losses >= LOSSES_BY_CHANCE || owed.unsent.is_none());
        let losing = self.losing.filter(|&(_, losses)| is_telling(losses)).map(|(since, _)| since);
        let ignoring =
            self.ignoring.filter(|&(_, count)| count >= LOSSES_BY_CHANCE).map(|(at, _)| at + patience);
        let failing = losing.into_iter().chain(ignoring).min().filter(|_| owed.anything || losing.is_some());
        if self.leaving {
            Some(Moment::default())
        } else {
            failing.map(|since| since.max(self.flowed_at) + patience)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOTHING: Owed = Owed { unsent: None, mid_stream: false, following: false, anything: false };

    #[test]
    fn a_handshake_that_sat_through_a_hang_does_not_excuse_a_mute_guard() {
        let hang = Duration::from_millis(9900);
        let up_at = Moment::default() + hang;
        let mut link = Link::new(LinkId(1), None, Moment::default()).come_up(up_at, hang);
        assert_eq!(link.trouble(up_at + PAUSE, NOTHING), None);
        assert_eq!(link.trouble(up_at + timing::REST, NOTHING), Some(Trouble::Silent));
        link.note_word(up_at + timing::REST);
        assert_eq!(link.trouble(up_at + hang, NOTHING), None);
    }
}
