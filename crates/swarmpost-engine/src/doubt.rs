//! The failure detector. No timer can tell a slow link from a dead guard, but another guard on the same link can.
//!
//! Probes go in pairs, to the silent guard and to a witness, and cross the same queue. Only if the witness keeps answering
//! and the guard does not is the guard to blame. If neither answers, the worker's own link is, and dialling would not help.

use std::time::Duration;

use swarmpost_base::Moment;

use crate::link::{Link, Owed, Trouble};

/// The witness's answers that convict a guard. On the worst link, chance loses three probes in a row less than once in 100.
const ANSWERS_TO_CONVICT: u32 = 3;
/// Far enough apart that one burst of loss, or one pause of the guard's, does not take them all.
const PROBE_GAP: Duration = Duration::from_millis(125);
/// The longest wait between probes while a request waits on them, and while only a subscription does.
const PROBE_GAP_MAX: Duration = Duration::from_secs(1);
const IDLE_PROBE_GAP_MAX: Duration = Duration::from_secs(4);

pub(crate) struct Doubt {
    pub since: Moment,
    pub probe_at: Moment,
    probes: u32,
    probed_at: Option<Moment>,
    answers: u32,
    answers_needed: u32,
}

impl Doubt {
    pub(crate) fn new(now: Moment) -> Self {
        Self {
            since: now,
            probe_at: now,
            probes: 0,
            probed_at: None,
            answers: 0,
            answers_needed: ANSWERS_TO_CONVICT,
        }
    }

    /// What is still wrong with the link. Once probed, a guard must show that it hears the worker: over QUIC, one that does
    /// not still repeats its own packets for minutes.
    pub(crate) fn trouble(&self, link: &Link, now: Moment, owed: Owed) -> Option<Trouble> {
        let is_unproved =
            self.probed_at.is_some() && owed.anything && !link.tcp && link.reached_at <= self.since;
        link.trouble(now, owed).or(is_unproved.then_some(Trouble::Silent))
    }

    /// A guard that has been heard meanwhile is more likely to have lost its probes by chance, and gets twice as many.
    pub(crate) fn note_heard(&mut self, heard_at: Moment) {
        if heard_at > self.since {
            self.answers_needed = 2 * ANSWERS_TO_CONVICT;
        }
    }

    /// Enough to start a dial, which the last answer will be back before.
    pub(crate) fn is_likely(&self) -> bool {
        self.answers + 1 >= self.answers_needed
    }

    pub(crate) fn is_confirmed(&self) -> bool {
        self.answers >= self.answers_needed
    }

    /// A pair has left. The first few follow each other closely, and then the gaps double.
    pub(crate) fn note_probe(&mut self, now: Moment, rtt: Duration, is_urgent: bool) {
        self.probes += 1;
        let age = now - self.since;
        let longest =
            if is_urgent { PROBE_GAP_MAX.max(age / 16).min(IDLE_PROBE_GAP_MAX) } else { IDLE_PROBE_GAP_MAX };
        let gap =
            if self.probes < ANSWERS_TO_CONVICT { PROBE_GAP } else { age.min(longest).max(rtt + PROBE_GAP) };
        (self.probed_at, self.probe_at) = (Some(now), now + gap);
    }

    pub(crate) fn note_witness_answer(&mut self) {
        self.answers += 1;
        if let Some(probed_at) = self.probed_at.filter(|_| !self.is_confirmed()) {
            self.probe_at = self.probe_at.min(probed_at + PROBE_GAP);
        }
    }

    /// There is a new witness, which gets its first probes as closely as the first did.
    pub(crate) fn note_new_witness(&mut self, now: Moment) {
        (self.probes, self.probe_at) = (0, now);
    }
}
