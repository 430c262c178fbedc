//! What a device has learned of QUIC on its network, beyond whether UDP is answered at all.

use std::time::Duration;

use tokio::time::Instant;

/// One may be the relay's fault, or an outage's.
const FAILURES_BY_CHANCE: u32 = 1;
/// How long TCP is dialled first, after QUIC links have come up and carried nothing.
const SHUNNED_FOR: Duration = Duration::from_secs(600);
/// After so many dials in a row to hosts that connect and say nothing, only one in as many tries QUIC too.
const FROZEN_DIALS: u32 = 8;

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
}

impl UdpRecord {
    /// For a dial that begins now.
    pub fn next_tcp(&mut self, is_udp_heard: bool) -> Tcp {
        let is_frozen = std::mem::take(&mut self.has_host_answered) && self.expects_tcp && !is_udp_heard;
        self.frozen_dials = if is_frozen { self.frozen_dials + 1 } else { 0 };
        match () {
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

    pub fn shun(&mut self) {
        self.shunned_until = Some(Instant::now() + SHUNNED_FOR);
    }
}
