//! Keeps WebTransport's failed handshakes few.
//!
//! Chromium holds a page's next handshake back twice as long for each that has failed in five minutes, up to a minute.
//! An outage would so outlast itself. A failed knock costs nothing, so after a few failures a knock goes first.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use swarmpost_base::Moment;

use crate::line::LineId;

/// After so many, Chromium waits about 160 ms.
const FAILURES_MAX: usize = 5;
const FAILURES_REMEMBERED: Duration = Duration::from_secs(330);
/// For how long a knock's answer shows that a guard is there.
const ANSWER_LASTS: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct Risks {
    /// When each handshake began that has not succeeded.
    failures: BTreeMap<LineId, Moment>,
    answers: BTreeMap<SocketAddr, Moment>,
}

impl Risks {
    /// Whether a handshake may go to a guard that has not answered.
    pub fn may_try_blindly(&mut self, now: Moment) -> bool {
        self.failures.retain(|_, began| now < *began + FAILURES_REMEMBERED);
        self.failures.len() < FAILURES_MAX
    }

    pub fn has_answered(&mut self, now: Moment, address: SocketAddr) -> bool {
        self.answers.retain(|_, at| now < *at + ANSWER_LASTS);
        self.answers.contains_key(&address)
    }

    pub fn note_answer(&mut self, now: Moment, address: SocketAddr) {
        self.answers.insert(address, now);
    }

    pub fn note_try(&mut self, now: Moment, line: LineId) {
        self.failures.insert(line, now);
    }

    pub fn note_success(&mut self, line: LineId) {
        self.failures.remove(&line);
    }
}
