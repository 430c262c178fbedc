//! What all of a device's connections know of the link that they share, with the one estimate of how fast it is.

use std::collections::VecDeque;
use std::time::Duration;

use swarmpost_wire::link::Rates;
use tokio::time::Instant;

/// Smaller packets come from a sender that has run out of data, and say nothing of the link.
const FULL_PACKET_BYTES: usize = 1000;
/// A sample is at least this many bytes, over this long, so that packets which come in bunches even out.
const SAMPLE_BYTES_MIN: usize = 10_000;
const SAMPLE_TIME_MIN: Duration = Duration::from_millis(250);
/// A longer pause ends a run of packets: this many packets' times, within these bounds.
const PAUSE_PACKETS: f64 = 8.0;
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// Longer than one sample takes on the slowest link.
const DOWNLOAD_LINGERS: Duration = Duration::from_secs(4);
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
    /// That of the last handshake which had the link to itself.
    idle_rtt: Option<Duration>,
    /// What a connection has measured, or its handshake has shown.
    told: Rates,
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

    /// The other connections of a device share its link, so a handshake only fills in what is unknown.
    pub fn note_handshake(&mut self, rates: Rates, rtt: Duration) {
        self.idle_rtt =
            Some(self.rtt_before_download(Instant::now().into_std()).map_or(rtt, |before| before.min(rtt)));
        self.told = Rates { up: self.told.up.or(rates.up), down: self.told.down.or(rates.down) };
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
