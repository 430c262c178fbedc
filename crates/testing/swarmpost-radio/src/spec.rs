//! A worker's link, as a scenario describes it.

use std::time::Duration;

use serde::{Deserialize, Deserializer, de::Error};

use crate::Span;

/// One class's link. A rate of 0 is unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkSpec {
    /// Drawn once for each worker.
    pub rtt: Span,
    /// The rate toward the guard.
    pub up_kbit: f64,
    /// The rate toward the worker.
    pub down_kbit: f64,
    /// The chance that a packet is lost, each way.
    pub loss: f64,
    /// Losses come in runs of this many packets, and as much more seldom. 0 is the same as 1.
    pub loss_run: u32,
    /// Each packet is delayed by up to this much more. Packets stay in order.
    pub jitter: Span,
    /// Each packet is held for up to this long, and others pass it.
    pub reorder: Span,
    /// How long the queue is at the stated rate, if not a round trip. With no length it is a policer.
    pub queue: Option<Span>,
    /// The rate of UDP alone, each way.
    pub udp_kbit: f64,
    /// Whether UDP over that rate is dropped at once, after a burst, in place of waiting in a short queue.
    pub udp_policed: bool,
    /// A UDP flow goes silent once it has carried this much, both ways together.
    pub udp_flow_bytes: Option<u64>,
    /// The same for a TCP connection.
    pub tcp_flow_bytes: Option<u64>,
    /// Spells of heavier loss.
    pub loss_bursts: Option<LossBursts>,
    /// Changes of both rates.
    pub rate_changes: Option<RateChanges>,
    /// Spells of total loss.
    pub outages: Option<Outages>,
    /// Larger IP packets vanish.
    pub mtu: Option<usize>,
    /// How TCP behaves.
    pub tcp: TcpModel,
}

/// How TCP behaves on a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TcpModel {
    /// As Linux runs it for the product: BBR, selective acknowledgments and tail probes.
    #[default]
    Linux,
    /// No congestion window, and resends only on a timer.
    Harsh,
}

/// Spells in which every packet is dropped, and nobody tells the client.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outages {
    /// The calm between two outages.
    pub every: Span,
    /// How long each lasts.
    #[serde(rename = "for")]
    pub length: Span,
}

/// Spells of heavier loss, both ways.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LossBursts {
    /// The calm between two bursts.
    pub every: Span,
    /// How long each lasts.
    #[serde(rename = "for")]
    pub length: Span,
    /// The chance that a packet is lost meanwhile.
    pub loss: f64,
}

/// Both rates are multiplied by a new draw from `low..high` after each `every`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RateChanges {
    /// The time between two changes.
    pub every: Span,
    /// The least factor.
    pub low: f64,
    /// The greatest.
    pub high: f64,
}

/// A steady link.
#[derive(Clone, Copy, Debug)]
pub struct Profile {
    /// The round trip.
    pub rtt: Duration,
    /// The rate toward the guard.
    pub up_kbit: u32,
    /// The rate toward the worker.
    pub down_kbit: u32,
    /// The share of packets lost each way.
    pub loss: f64,
}

impl Profile {
    /// A good cellular link.
    pub const MOBILE: Self =
        Self { rtt: Duration::from_millis(120), up_kbit: 1000, down_kbit: 4000, loss: 0.005 };
    /// A geostationary satellite.
    pub const GEO: Self = Self { rtt: Duration::from_millis(650), up_kbit: 256, down_kbit: 512, loss: 0.01 };
    /// A 2G link.
    pub const EDGE: Self = Self { rtt: Duration::from_millis(500), up_kbit: 60, down_kbit: 120, loss: 0.03 };
    /// The worst that is supported.
    pub const AWFUL: Self = Self { rtt: Duration::from_millis(1500), up_kbit: 20, down_kbit: 40, loss: 0.1 };

    /// The same link, to add more troubles to.
    pub const fn spec(self) -> LinkSpec {
        LinkSpec {
            rtt: Span::fixed(self.rtt.as_secs_f64()),
            up_kbit: self.up_kbit as f64,
            down_kbit: self.down_kbit as f64,
            loss: self.loss,
            loss_run: 0,
            jitter: Span::fixed(0.0),
            reorder: Span::fixed(0.0),
            queue: None,
            udp_kbit: 0.0,
            udp_policed: false,
            udp_flow_bytes: None,
            tcp_flow_bytes: None,
            loss_bursts: None,
            rate_changes: None,
            outages: None,
            mtu: None,
            tcp: TcpModel::Linux,
        }
    }
}

impl From<Profile> for LinkSpec {
    fn from(profile: Profile) -> Self {
        profile.spec()
    }
}

impl LinkSpec {
    /// The link that a scenario means by `name`.
    pub fn profile(name: &str) -> Option<Self> {
        Some(match name {
            "lan" => Self::default(),
            "mobile" => Profile::MOBILE.spec(),
            "geo" => Profile::GEO.spec(),
            "edge" => Profile::EDGE.spec(),
            "awful" => Profile::AWFUL.spec(),
            _ => return None,
        })
    }

    /// Whether it has no trouble but its round trip, its rates, jitter, and no more loss than a satellite's.
    pub fn is_steady(&self) -> bool {
        let Self { rtt, up_kbit, down_kbit, loss, jitter, .. } = *self;
        loss <= Profile::GEO.loss
            && *self == Self { rtt, up_kbit, down_kbit, loss, jitter, ..Self::default() }
    }

    /// The largest IP packet that passes.
    pub fn mtu(&self) -> usize {
        self.mtu.unwrap_or(1500)
    }

    /// How long `bytes` take on their way down, at the stated rate.
    pub fn seconds_to_download(&self, bytes: usize) -> f64 {
        Self { up_kbit: 0.0, ..*self }.seconds_for(bytes)
    }

    /// How long `bytes` take in the slower direction.
    pub fn seconds_for(&self, bytes: usize) -> f64 {
        let limited = [self.up_kbit, self.down_kbit].into_iter().filter(|&kbit| kbit > 0.0);
        limited.map(|kbit| bytes as f64 / (kbit * 125.0)).fold(0.0, f64::max)
    }

    /// Reads a profile's name or a table. An untagged enum would hide the name of a mistyped key.
    pub fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match toml::Value::deserialize(deserializer)? {
            toml::Value::String(name) => Self::profile(&name)
                .ok_or_else(|| D::Error::custom(format!("{name:?} is not lan, mobile, geo, edge or awful"))),
            table => table.try_into().map_err(D::Error::custom),
        }
    }
}
