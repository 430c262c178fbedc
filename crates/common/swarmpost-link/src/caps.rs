//! After how many bytes the network ends a flow, as far as links that died in mid-transfer have shown it.

use std::time::Duration;

use tokio::time::Instant;

/// The device may have moved since.
const BELIEVED_FOR: Duration = Duration::from_secs(600);
/// No smaller flow could carry anything beyond its handshake.
const BYTES_MIN: u64 = 8000;
/// A first guess is no lower, since each errs low, and small pieces are mostly handshakes.
const FIRST_BYTES_MIN: u64 = 13_000;
/// Two deaths are alike if one's bytes are within this many times the other's.
pub const LIKENESS: u64 = 3;

#[derive(Debug, Default)]
pub struct Caps {
    udp: Option<(u64, Instant)>,
    tcp: Option<(u64, Instant)>,
    /// The last TCP link's death, which alone may have been its guard's.
    suspicion: Option<(u64, Instant)>,
}

impl Caps {
    pub fn udp_bytes(&self, now: Instant) -> Option<u64> {
        believed(self.udp, now)
    }

    pub fn tcp_bytes(&self, now: Instant) -> Option<u64> {
        believed(self.tcp, now)
    }

    pub fn is_tcp_at_least(&self, now: Instant) -> bool {
        self.tcp_bytes(now) == Some(BYTES_MIN)
    }

    /// A flow has gone silent, while its guard answered from another port.
    pub fn note_udp_cut(&mut self, now: Instant, bytes: u64) {
        self.udp = Some((lowered(self.udp_bytes(now), bytes), now));
    }

    /// The network is taken to cut TCP if another flow has lately died alike.
    pub fn note_tcp_death(&mut self, now: Instant, bytes: u64) {
        let bytes = bytes.max(FIRST_BYTES_MIN);
        let (known, last) = (self.tcp_bytes(now), believed(self.suspicion.replace((bytes, now)), now));
        let alike = last
            .into_iter()
            .chain(self.udp_bytes(now))
            .filter(|it| it.max(&bytes) <= &(LIKENESS * it.min(&bytes)));
        let cap = alike.max().map(|other| other.max(bytes)).or(known.map(|_| bytes));
        self.tcp = cap.map(|cap| (lowered(known, cap), now));
    }
}

fn believed(cap: Option<(u64, Instant)>, now: Instant) -> Option<u64> {
    cap.filter(|(_, at)| now < *at + BELIEVED_FOR).map(|(bytes, _)| bytes)
}

/// A link that kept to a known cap and died all the same shows that it was too high.
fn lowered(known: Option<u64>, bytes: u64) -> u64 {
    known.map_or(bytes.max(FIRST_BYTES_MIN), |known| bytes.min(known * 3 / 4)).max(BYTES_MIN)
}
