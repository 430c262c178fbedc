//! How long to wait before any link is up, by how long the last answer took.

use std::time::Duration;

use tokio::time::Instant;

/// Longer than any usual round trip with its queues.
const KNOCK_WAIT: Duration = Duration::from_secs(5);
/// A few knocks wait this long, since only a late answer can show that the link is that slow.
const LONG_KNOCK_WAIT: Duration = Duration::from_secs(45);
const LONG_KNOCKS_AT_ONCE: u32 = 3;
/// By UDP each holds a socket, and by TCP its first packet is repeated meanwhile.
const LONG_KNOCK_GAPS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(120)];
const ANSWER_TIME_MAX: Duration = Duration::from_secs(30);
/// An answer that takes longer has most likely waited behind the device's own packets.
const SLOW: Duration = Duration::from_secs(3);
/// It is believed for so many times as long.
const SLOW_TIMES: u32 = 4;
/// On such a link only so many knocks leave in an answer's time.
const SLOW_KNOCKS: u32 = 8;

#[derive(Debug, Default)]
pub struct Patience {
    /// What the last knock, or a handshake's first packet, took to be answered.
    answer_time: Duration,
    answered_at: Option<Instant>,
    /// What the last handshake by TCP took. A proxy accepts a connection at once, so only this shows the path beyond it.
    pub handshake_time: Duration,
    /// By UDP and by TCP: when the long knocks so far will have been made up for.
    paid_at: [Option<Instant>; 2],
    /// The same for all knocks, while the link is slow.
    knocks_paid_at: Option<Instant>,
}

impl Patience {
    /// One that a quicker answer has passed was held up by something else than the link.
    pub fn note_answer(&mut self, took: Duration) {
        let now = Instant::now();
        if self.answered_at.is_none_or(|at| at + took <= now + self.answer_time) {
            (self.answer_time, self.answered_at) = (took.min(ANSWER_TIME_MAX), Some(now));
        }
    }

    /// Whether nothing has ever been answered, so that the link may be of any length.
    pub fn is_untimed(&self) -> bool {
        self.answered_at.is_none()
    }

    /// What the last answer took, if that was very long.
    pub fn slowness(&self) -> Option<Duration> {
        let is_recent = self.answered_at?.elapsed() < SLOW_TIMES * self.answer_time;
        Some(self.answer_time).filter(|time| *time > SLOW && is_recent)
    }

    /// Whether a knock may leave now. On a slow link, more would only lengthen the queue in which the others wait.
    pub fn admits_knock(&mut self, now: Instant) -> bool {
        let Some(time) = self.slowness() else { return true };
        let next = self.knocks_paid_at.map_or(now, |at| at.clamp(now, now + time)) + time / SLOW_KNOCKS;
        let admits = next <= now + time;
        self.knocks_paid_at = if admits { Some(next) } else { self.knocks_paid_at };
        admits
    }

    /// `usual`, or so many round trips if that is longer.
    pub fn stretch(&self, usual: Duration, round_trips: u32) -> Duration {
        usual.max(round_trips * self.answer_time)
    }

    pub fn usual_knock_wait(&self) -> Duration {
        self.stretch(KNOCK_WAIT, 3)
    }

    /// That, or now and then a long one.
    pub fn knock_wait(&mut self, now: Instant, is_tcp: bool) -> Duration {
        let (gap, paid_at) = (LONG_KNOCK_GAPS[usize::from(is_tcp)], &mut self.paid_at[usize::from(is_tcp)]);
        let next = paid_at.map_or(now, |at| at.max(now)) + gap;
        if next > now + LONG_KNOCKS_AT_ONCE * gap {
            return self.usual_knock_wait();
        }
        *paid_at = Some(next);
        LONG_KNOCK_WAIT
    }
}
