//! A scenario file, read and checked. `docs/testing/scenarios.md` explains each key.

mod fault;
mod validate;
mod values;

use std::{fmt, path::PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};

pub use fault::{Fault, FaultAction, Target};
pub use swarmpost_radio::{LinkSpec, Span};
pub use values::{Count, Receive, Size};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    #[serde(default)]
    pub warmup: Span,
    pub duration: Span,
    pub fleet: FleetSpec,
    #[serde(default)]
    pub workers: Vec<Class>,
    #[serde(default)]
    pub traffic: Traffic,
    pub stock: Option<StockSpec>,
    #[serde(default)]
    pub groups: Vec<GroupSpec>,
    #[serde(default)]
    pub faults: Vec<Fault>,
}

impl Scenario {
    pub fn parse(text: &str) -> Result<Self> {
        let scenario: Self = toml::from_str(text)?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// Every kind of message that is sent.
    pub fn contents(&self) -> impl Iterator<Item = (Body, Size)> {
        let mixes = self.workers.iter().filter_map(|class| class.sizes.as_ref()).chain([&self.traffic.sizes]);
        let posts = self.groups.iter().map(|group| (group.body, group.bytes));
        mixes.flatten().map(|size| (size.body, size.bytes)).chain(posts)
    }

    pub fn largest_message(&self) -> usize {
        self.contents().map(|(_, size)| size.high).max().unwrap_or(0)
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FleetSpec {
    pub nodes: usize,
    hosts: Option<usize>,
    pub sites: Option<usize>,
    #[serde(default = "five")]
    pub directory_nodes: usize,
    pub shards: Option<u32>,
    #[serde(default)]
    pub rtt: Span,
    #[serde(default)]
    pub hop_failure: f64,
    pub retention: Option<Span>,
    pub replace_after: Option<Span>,
    /// Lets faults damage the disk of a node that the smallest network could not do without.
    #[serde(default)]
    pub damage_smallest: bool,
    /// How many cores a machine's storage nodes share, with nothing else of the run on them.
    pub storage_cores: Option<usize>,
    /// The same for its relays and directory nodes.
    pub relay_cores: Option<usize>,
    /// How many cores' time a machine's read guards may use between them, in the measured time.
    pub read_guard_cpu: Option<f64>,
    /// Each storage node's own disk.
    pub disk: Option<DiskSpec>,
    /// The one disk that a host's storage nodes share.
    pub host_disk: Option<DiskSpec>,
}

/// The limits of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskSpec {
    pub iops: f64,
    pub mb_per_second: f64,
}

impl FleetSpec {
    /// Those of `disk` or `host_disk`.
    pub fn disk_limits(&self) -> Option<DiskSpec> {
        self.disk.or(self.host_disk)
    }

    /// The hosts that hold a node at the start.
    pub fn hosts(&self) -> usize {
        self.hosts.unwrap_or(self.nodes).min(self.nodes)
    }

    pub fn relay_hosts(&self) -> usize {
        (self.hosts() / 10).max(4)
    }

    /// The relay hosts that the smallest network, or its sites, need beyond those. They come on top of `hosts` and `nodes`.
    pub fn added_relay_hosts(&self) -> usize {
        let for_sites = self.sites.unwrap_or(0) * swarmpost_map::Duty::ALL.len();
        swarmpost_base::limits::RELAY_HOSTS_MIN.max(for_sites).saturating_sub(self.relay_hosts())
    }
}

/// The old mail that is on the disks when the run begins.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StockSpec {
    /// Before replication.
    pub gigabytes: f64,
    pub mailboxes: usize,
}

/// One `[[workers]]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Class {
    pub name: String,
    pub count: usize,
    #[serde(default, deserialize_with = "LinkSpec::read")]
    pub link: LinkSpec,
    #[serde(default = "yes")]
    pub udp: bool,
    #[serde(default)]
    pub sends_per_second: f64,
    pub sizes: Option<Vec<WeightedSize>>,
    #[serde(default = "unit")]
    pub popularity: f64,
    #[serde(default)]
    pub receive: Receive,
    pub online: Option<OnlineSpec>,
    pub wake_at: Option<Span>,
    #[serde(default)]
    pub backlog: usize,
    #[serde(default)]
    pub clock_skew: Span,
    #[serde(default)]
    pub resend: f64,
    pub crash_every: Option<Span>,
    /// Whether it also asks what `swarmpost sync` does, each time that it comes online.
    #[serde(default)]
    pub syncs: bool,
    /// The class of whole workers for which its thin ones stand in.
    pub thin_of: Option<String>,
    /// Whether its reads in the measured time are only mimed.
    #[serde(default)]
    pub mimes: bool,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OnlineSpec {
    #[serde(rename = "for")]
    pub length: Span,
    pub away: Span,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WeightedSize {
    pub bytes: Size,
    #[serde(default = "unit")]
    pub weight: f64,
    #[serde(default)]
    pub body: Body,
    /// The share that is marked urgent.
    #[serde(default)]
    pub urgent: f64,
}

/// What a message holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Body {
    #[default]
    Random,
    Text,
    Report,
    /// A picture, sent as the product sends one by default.
    Photo,
    /// A picture, attached so that every byte arrives.
    Original,
}

impl fmt::Display for Body {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Traffic {
    pub recipient_zipf: f64,
    pub sender_zipf: f64,
    pub sizes: Vec<WeightedSize>,
    pub bursts: Vec<Burst>,
    /// Relative to the scenario's file.
    pub corpus: Option<PathBuf>,
    /// The most senders whose direct mail one mailbox gets.
    pub correspondents: Option<usize>,
}

impl Default for Traffic {
    fn default() -> Self {
        let sizes = vec![WeightedSize { bytes: text_size(), weight: 1.0, body: Body::Random, urgent: 0.0 }];
        Self {
            recipient_zipf: 0.0,
            sender_zipf: 0.0,
            sizes,
            bursts: Vec::new(),
            corpus: None,
            correspondents: None,
        }
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub at: Span,
    #[serde(rename = "for")]
    pub length: Span,
    pub times: f64,
}

/// One `[[groups]]` table.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupSpec {
    #[serde(default = "one")]
    pub count: usize,
    pub members: usize,
    #[serde(default)]
    pub posts_per_second: f64,
    #[serde(default = "text_size")]
    pub bytes: Size,
    #[serde(default)]
    pub body: Body,
    #[serde(default)]
    pub backlog: usize,
    #[serde(default)]
    pub urgent: f64,
    /// Whether its record has changed since its members last read it.
    #[serde(default)]
    pub changed: bool,
    /// How many have joined it since then, and how many have been put out. None is a worker.
    #[serde(default)]
    joined: usize,
    #[serde(default)]
    left: usize,
    /// Further members, who are no workers.
    #[serde(default)]
    pub others: usize,
    pub role: Option<Role>,
}

/// What a group is to the organisation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    AllStaff,
    Team,
}

impl GroupSpec {
    pub fn joined(&self) -> usize {
        self.joined.saturating_add(self.changed.into())
    }

    pub fn left(&self) -> usize {
        self.left.saturating_add(self.changed.into())
    }
}

fn yes() -> bool {
    true
}

fn one() -> usize {
    1
}

fn five() -> usize {
    5
}

fn unit() -> f64 {
    1.0
}

fn text_size() -> Size {
    Size { low: 40, high: 400 }
}

#[cfg(test)]
pub mod tests;
