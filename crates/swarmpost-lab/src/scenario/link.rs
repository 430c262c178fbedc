//! A worker's link, as a scenario describes it.

use serde::{Deserialize, Deserializer, de::Error};

use super::Span;

/// One class's link. A rate of 0 is unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkSpec {
    /// Drawn once for each worker.
    pub rtt: Span,
    pub up_kbit: f64,
    pub down_kbit: f64,
    /// The chance that a packet is lost, each way.
    pub loss: f64,
    /// Each packet is delayed by up to this much more. Packets stay in order.
    pub jitter: Span,
    pub loss_bursts: Option<LossBursts>,
    pub rate_changes: Option<RateChanges>,
    pub outages: Option<Outages>,
    /// Larger IP packets vanish.
    pub mtu: Option<usize>,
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
    #[serde(rename = "for")]
    pub length: Span,
}

/// Spells of heavier loss, both ways.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LossBursts {
    /// The calm between two bursts.
    pub every: Span,
    #[serde(rename = "for")]
    pub length: Span,
    pub loss: f64,
}

/// Both rates are multiplied by a new draw from `low..high` after each `every`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RateChanges {
    pub every: Span,
    pub low: f64,
    pub high: f64,
}

impl LinkSpec {
    pub fn profile(name: &str) -> Option<Self> {
        let (rtt, up_kbit, down_kbit, loss) = match name {
            "lan" => (0.0, 0.0, 0.0, 0.0),
            "mobile" => (0.12, 1000.0, 4000.0, 0.005),
            "geo" => (0.65, 256.0, 512.0, 0.01),
            "edge" => (0.5, 60.0, 120.0, 0.03),
            "awful" => (1.5, 20.0, 40.0, 0.1),
            _ => return None,
        };
        Some(Self { rtt: Span::fixed(rtt), up_kbit, down_kbit, loss, ..Self::default() })
    }

    pub fn mtu(&self) -> usize {
        self.mtu.unwrap_or(1500)
    }

    /// How long `bytes` take in the slower direction.
    pub fn seconds_for(&self, bytes: usize) -> f64 {
        let limited = [self.up_kbit, self.down_kbit].into_iter().filter(|&kbit| kbit > 0.0);
        limited.map(|kbit| bytes as f64 / (kbit * 125.0)).fold(0.0, f64::max)
    }

    /// Reads a profile's name or a table. An untagged enum would hide the name of a mistyped key.
    pub(super) fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match toml::Value::deserialize(deserializer)? {
            toml::Value::String(name) => Self::profile(&name)
                .ok_or_else(|| D::Error::custom(format!("{name:?} is not lan, mobile, geo, edge or awful"))),
            table => table.try_into().map_err(D::Error::custom),
        }
    }
}
