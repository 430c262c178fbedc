//! What a device has learned of QUIC on its network, beyond whether UDP is answered at all.

use std::time::Duration;

use tokio::time::Instant;

/// One may be the relay's fault, or an outage's.
const FAILURES_BY_CHANCE: u32 = 1;
/// How long TCP is dialled first, after QUIC links have come up and carried nothing.
const SHUNNED_FOR: Duration = Duration::from_secs(600);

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
}

#[derive(Default)]
pub struct UdpRecord {
    pub expects_tcp: bool,
    /// Since a guard last spoke over QUIC: the handshakes that did not finish though UDP was heard, and the links that
    /// came up and brought nothing.
    vain_handshakes: u32,
    mute_links: u32,
    shunned_until: Option<Instant>,
}

impl UdpRecord {
    pub fn tcp(&self) -> Tcp {
        match () {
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
