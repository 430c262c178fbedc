//! What all of a device's connections know of the link that they share, with the one estimate of how fast it is.

use std::collections::VecDeque;
use std::time::Duration;

use swarmpost_wire::link::Rates;
use tokio::time::Instant;

use crate::caps::Caps;
use crate::crawl::Crawl;
use crate::patience::Patience;

/// Smaller packets come from a sender that has run out of data, and say nothing of the link.
pub const FULL_PACKET_BYTES: usize = 1000;
/// A sample is at least this many bytes, over this long, so that packets which come in bunches even out.
const SAMPLE_BYTES_MIN: usize = 10_000;
const SAMPLE_TIME_MIN: Duration = Duration::from_millis(250);
/// A longer pause ends a run of packets: this many packets' times, within these bounds.
const PAUSE_PACKETS: f64 = 8.0;
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// Longer than one sample takes on the slowest link.
const DOWNLOAD_LINGERS: Duration = Duration::from_secs(4);
/// Handshakes that end closer together than this have shared the link.
const HANDSHAKES_APART: Duration = Duration::from_secs(10);
const UDP_REMEMBERED: Duration = Duration::from_secs(60);
const WAKING: Duration = Duration::from_secs(5);
/// Below this rate up, a few packets are a long queue, and the device's connections must take turns.
const THIN_RATE: u64 = 16_000;
/// Until a handshake has shown otherwise.
const THIN_RATE_GUESS: u64 = 5_000;
/// The queue up is taken to empty a little faster than was measured, so that the link never idles.
const DRAIN_GAIN: f64 = 1.1;
/// What may be queued ahead of a packet that can wait, and the most that any modem is taken to queue.
const QUEUE_BYTES_MAX: f64 = 1300.0;
const MODEM_BYTES: f64 = 10_000.0;
/// The estimate is the best of this many.
const SAMPLES: usize = 4;

/// Downwards it times what arrives on all of the device's connections. Upwards it is told what their senders measure.
#[derive(Debug, Default)]
pub struct Gauge {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// The part of those that came in full packets.
    pub downloaded_bytes: u64,
    /// When a UDP packet last came.
    pub udp_heard_at: Option<Instant>,
    /// Until when filler by TCP shares a policer with an upload.
    pub filler_until: Option<Instant>,
    pub caps: Caps,
    pub crawl: Crawl,
    pub patience: Patience,
    /// That of the last handshake which had the link to itself.
    pub idle_rtt: Option<Duration>,
    /// What a connection has measured, or its handshake has shown.
    told: Rates,
    /// When the last handshake ended, and the rate up that it showed.
    handshake: Option<(Instant, Option<u64>)>,
    /// How much is thought to have been waiting on the way up, and when.
    queue: Option<(f64, Instant)>,
    samples: VecDeque<u64>,
    sampled_at: Option<Instant>,
    run: Option<Run>,
}

#[derive(Debug)]
struct Run {
    start: Instant,
    last: Instant,
    /// All that came after the first packet.
    bytes: usize,
}

impl Gauge {
    pub fn rates(&self) -> Rates {
        Rates { down: self.samples.iter().copied().max().or(self.told.down), ..self.told }
    }

    /// A handshake that had the link to itself replaces what was known, since the device may have moved.
    pub fn note_handshake(&mut self, rates: Rates, rtt: Duration) {
        let now = Instant::now();
        let before = self.rtt_before_download(now.into_std());
        self.idle_rtt = Some(before.map_or(rtt, |before| before.min(rtt)));
        if before.is_none() && self.handshake.is_none_or(|(at, _)| now >= at + HANDSHAKES_APART) {
            (self.told, self.handshake) = (rates, Some((now, rates.up)));
            self.samples.clear();
        }
    }

    /// For a knock that leaves now. While UDP passes, the late answers that it brings are cheaper to wait for.
    pub fn knock_wait(&mut self, now: Instant, is_tcp: bool) -> Duration {
        let is_udp_heard = self.udp_heard_at.is_some_and(|at| now < at + UDP_REMEMBERED);
        if is_tcp && is_udp_heard {
            self.patience.usual_knock_wait()
        } else {
            self.patience.knock_wait(now, is_tcp)
        }
    }

    pub fn note_departure(&mut self, now: Instant, bytes: usize) {
        self.sent_bytes += bytes as u64;
        self.queue = Some((MODEM_BYTES.min(self.queued_bytes(now) + bytes as f64), now));
    }

    /// Until when packets that can wait should, so that a thin link has room for those that cannot.
    pub fn busy_until(&self, now: Instant) -> Option<Instant> {
        let excess = Some(self.queued_bytes(now) - QUEUE_BYTES_MAX).filter(|excess| *excess >= 1.0)?;
        Some(now + Duration::from_secs_f64(excess / self.drain_rate()?))
    }

    /// The same for data, just after a wake-up. Later the windows have found the link, and may find it faster.
    pub fn holds_data_until(&self, now: Instant) -> Option<Instant> {
        self.handshake.filter(|(at, _)| now < *at + WAKING).and_then(|_| self.busy_until(now))
    }

    fn queued_bytes(&self, now: Instant) -> f64 {
        let left = |((bytes, at), rate): ((f64, Instant), f64)| bytes - rate * (now - at).as_secs_f64();
        self.queue.zip(self.drain_rate()).map_or(0.0, left).max(0.0)
    }

    /// `None` unless the way up may be thin. An upload's measure is only its own share, so it cannot lower this.
    fn drain_rate(&self) -> Option<f64> {
        let rate = self
            .handshake
            .map_or(Some(THIN_RATE_GUESS), |(_, rate)| rate.map(|rate| rate.max(self.told.up.unwrap_or(0))));
        rate.filter(|rate| *rate < THIN_RATE).map(|rate| DRAIN_GAIN * rate as f64)
    }

    /// While a download is under way, what the round trip was without its queue.
    pub fn rtt_before_download(&self, now: std::time::Instant) -> Option<Duration> {
        self.idle_rtt.filter(|_| self.sampled_at.is_some_and(|at| now < at.into_std() + DOWNLOAD_LINGERS))
    }

    pub fn note_upload(&mut self, rate: u64) {
        self.told.up = Some(rate);
    }

    pub fn note_arrival(&mut self, now: Instant, bytes: usize) {
        self.received_bytes += bytes as u64;
        if bytes < FULL_PACKET_BYTES {
            return;
        }
        self.downloaded_bytes += bytes as u64;
        let pause = self.rates().down.map_or(PAUSE_MAX, |rate| {
            Duration::from_secs_f64(PAUSE_PACKETS * bytes as f64 / rate.max(1) as f64)
                .clamp(PAUSE_MIN, PAUSE_MAX)
        });
        if let Some(run) = self.run.as_mut().filter(|run| now - run.last <= pause) {
            (run.last, run.bytes) = (now, run.bytes + bytes);
            if run.bytes < SAMPLE_BYTES_MIN || now - run.start < SAMPLE_TIME_MIN {
                return;
            }
            self.sampled_at = Some(now);
            self.samples.truncate(SAMPLES - 1);
            self.samples.push_front((run.bytes as f64 / (now - run.start).as_secs_f64()) as u64);
        }
        self.run = Some(Run { start: now, last: now, bytes: 0 });
    }
}
