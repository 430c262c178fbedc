//! What a device has learned of QUIC on its network, beyond whether UDP is answered at all.

use std::collections::VecDeque;
use std::time::Duration;

use swarmpost_wire::link::Interference;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::race::Outcome;
use crate::transport::Strain;

/// One may be the relay's fault, or an outage's.
const FAILURES_BY_CHANCE: u32 = 1;
/// How long TCP is dialled first, after QUIC links have come up and carried nothing.
const SHUNNED_FOR: Duration = Duration::from_secs(600);
/// After so many dials in a row to hosts that connect and say nothing, only one in as many tries QUIC too.
const FROZEN_DIALS: u32 = 8;
/// TCP is first timed after a second of slow transfer for each so many bytes a second, so that its filler is a small part.
/// Against a policer it takes more filler.
const RACE_RATE_STEPS: [f64; 2] = [8000.0, 1500.0];
/// The gaps before the next race: after one that cost only a few packets, after one that TCP lost though it had a queue
/// of its own, and after one against a policer. Each doubles.
const RACE_GAPS: [Duration; 3] = [Duration::from_secs(1), Duration::from_secs(2), Duration::from_secs(60)];
/// TCP may win only because a policer has just let go, or a link has recovered from a fall. So UDP must be seen to be
/// dropped still, or to be hardly faster.
const CONFIRMATIONS: u32 = 2;
const CONFIRMED_WITHIN: Duration = Duration::from_secs(10);
const HARDLY_FASTER: f64 = 1.25;
const RATES_KEPT: usize = 8;
/// A path that drops packets takes a while to show its rate.
const DROPPING_MIN: Duration = Duration::from_secs(3);

/// How soon a dial tries TCP.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Tcp {
    /// Once UDP is silent.
    #[default]
    Last,
    /// Together with QUIC, which is a round trip quicker wherever it works.
    Level,
    /// Before QUIC, whose handshake would win and lead nowhere.
    First,
    /// Without QUIC, whose unanswered packets would be most of what a dial to a frozen relay costs.
    Alone,
}

#[derive(Default)]
pub struct UdpRecord {
    pub expects_tcp: bool,
    /// Since a guard last spoke over QUIC: the handshakes that did not finish though UDP was heard, and the links that
    /// came up and brought nothing.
    vain_handshakes: u32,
    mute_links: u32,
    shunned_until: Option<Instant>,
    /// Whether the last dial's TCP has connected, and no handshake has finished since.
    pub has_host_answered: bool,
    frozen_dials: u32,
    /// No race begins before this.
    race_at: Option<Instant>,
    lost_races: [u32; 3],
    /// Those of the last strains. An earlier race may itself have lowered some.
    rates: VecDeque<u32>,
    /// The best of all, from which the link may have fallen.
    best_rate: u32,
    won: Option<Win>,
    /// Changes when the links over QUIC are to make way.
    pub leaving: watch::Sender<()>,
    /// The worker's own choice.
    pub is_tcp_only: bool,
    /// What has been found since this was last taken.
    pub seen: Interference,
}

/// One that is yet to be confirmed.
struct Win {
    at: Instant,
    beaten_rate: u32,
    confirmations: u32,
}

impl UdpRecord {
    /// For a dial that begins now.
    pub fn next_tcp(&mut self, is_udp_heard: bool) -> Tcp {
        let is_frozen = std::mem::take(&mut self.has_host_answered) && self.expects_tcp && !is_udp_heard;
        self.frozen_dials = if is_frozen { self.frozen_dials + 1 } else { 0 };
        match () {
            () if self.is_tcp_only => Tcp::Alone,
            () if self.frozen_dials > FROZEN_DIALS && !self.frozen_dials.is_multiple_of(FROZEN_DIALS) => {
                Tcp::Alone
            }
            () if self.shunned_until.is_some_and(|until| Instant::now() < until) => Tcp::First,
            () if self.expects_tcp || self.vain_handshakes > FAILURES_BY_CHANCE => Tcp::Level,
            () => Tcp::Last,
        }
    }

    pub fn note_word_over_quic(&mut self) {
        (self.vain_handshakes, self.mute_links) = (0, 0);
    }

    pub fn note_vain_handshake(&mut self) {
        self.vain_handshakes += 1;
    }

    pub fn note_mute_link(&mut self) {
        self.mute_links += 1;
        if self.mute_links > FAILURES_BY_CHANCE {
            self.shun();
        }
    }

    /// A TCP link was left with a question unanswered, so TCP is no better, and QUIC gets its turn again.
    pub fn note_mute_tcp(&mut self) {
        self.shunned_until = None;
    }

    /// Returns what TCP must beat, if it is to be timed now.
    pub fn note_strain(&mut self, strain: Strain) -> Option<Strain> {
        // The first may count a policer's burst.
        self.rates.truncate(if strain.lasted < DROPPING_MIN { 0 } else { RATES_KEPT - 1 });
        self.rates.push_front(strain.rate);
        if strain.lasted >= DROPPING_MIN {
            self.best_rate = self.best_rate.max(strain.rate);
        }
        if let Some(win) = self.won.as_mut().filter(|win| win.at.elapsed() < CONFIRMED_WITHIN) {
            let is_as_slow = f64::from(strain.rate) <= HARDLY_FASTER * f64::from(win.beaten_rate);
            win.confirmations += u32::from(strain.shared_rtt.is_none() || is_as_slow);
            if win.confirmations == CONFIRMATIONS {
                self.turn_to_tcp(strain);
            }
            return None;
        }
        let is_due = strain.lasted.as_secs_f64()
            >= f64::from(strain.rate) / RACE_RATE_STEPS[usize::from(strain.shared_rtt.is_none())]
            && strain.shared_rtt.map_or(strain.lasted >= DROPPING_MIN, |rtt| !rtt.is_zero())
            && self.race_at.is_none_or(|at| at <= Instant::now());
        if is_due {
            self.race_at = Some(Instant::now() + RACE_GAPS[2]);
        }
        is_due.then(|| Strain { rate: self.rates.iter().copied().fold(0, u32::max), ..strain })
    }

    pub fn end_race(&mut self, strain: Strain, outcome: Outcome) {
        tracing::debug!(?strain, ?outcome, "TCP has been timed");
        let cost =
            if outcome == Outcome::Unconnected { 0 } else { 1 + usize::from(strain.shared_rtt.is_none()) };
        // A sender that has backed off from a policer loses nothing for a while, so a true win can go unconfirmed.
        let gap_max = if outcome == Outcome::Won { CONFIRMED_WITHIN } else { Duration::MAX };
        let gap = RACE_GAPS[cost].min(gap_max) * (1 << self.lost_races[cost].min(6));
        self.race_at = Some(Instant::now() + gap.min(SHUNNED_FOR));
        self.lost_races[cost] += 1;
        match outcome {
            Outcome::Won if strain.shared_rtt.is_none() || strain.rate < self.best_rate / 2 => {
                self.won = Some(Win { at: Instant::now(), beaten_rate: strain.rate, confirmations: 0 });
            }
            Outcome::Won => self.turn_to_tcp(strain),
            Outcome::Lost if strain.shared_rtt.is_none() => self.seen.policed_rate = Some(strain.rate),
            _ => {}
        }
    }

    fn turn_to_tcp(&mut self, strain: Strain) {
        (self.seen.udp_rate, self.won) = (Some(strain.rate), None);
        self.leave();
    }

    /// Ends every link over QUIC, and has TCP dialled first.
    pub fn leave(&mut self) {
        self.leaving.send_replace(());
        self.shun();
    }

    pub fn shun(&mut self) {
        self.shunned_until = Some(Instant::now() + SHUNNED_FOR);
    }
}
