//! What only nodes know of the network.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};
use swarmpost_base::{HostId, NodeId, PublicKey};

use crate::{Annex, Contact, Duty, NodeCard, PassRecord};

/// Who is admitted, and where each shard should be.
///
/// All that the operator has decided is here, and so on every node, where no restore of the directory can undo it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Every admitted node, the directory's included.
    pub nodes: BTreeMap<NodeId, NodeRecord>,
    /// Every host that there has ever been, so that none can come back in another role or duty.
    pub hosts: BTreeMap<HostId, Host>,
    /// Keys that are never admitted again, by their first bytes. See [`Roster::departure`].
    pub departed: BTreeMap<[u8; 8], Departure>,
    /// The highest number that a node has been given.
    pub nodes_admitted: u32,
    /// A key that may read the status, and change nothing.
    pub monitor: Option<PublicKey>,
    /// The plan for each shard, by shard number.
    pub shards: Vec<ShardPlan>,
    /// The operator's settings.
    pub policy: Policy,
    /// The passes that guards accept, oldest first.
    pub passes: Vec<PassRecord>,
    /// Whether every shard has been created. Workers get in only afterwards, and no shard is ever created again.
    pub founded: bool,
    /// What format 3 adds, such as sites. It is encoded and hashed apart, so that older signatures hold.
    #[serde(skip)]
    pub annex: Annex,
}

impl Roster {
    /// The duty of `node`, if it is a relay.
    pub fn duty(&self, node: NodeId) -> Option<Duty> {
        let record = self.nodes.get(&node).filter(|record| record.role == NodeRole::Relay)?;
        self.hosts.get(&record.host)?.duty
    }

    /// How the node with `key` left, if it has.
    pub fn departure(&self, key: PublicKey) -> Option<Departure> {
        self.departed.get(&first_bytes(key)).copied()
    }

    /// Records that `key` is never to be admitted again.
    pub fn bar(&mut self, key: PublicKey, departure: Departure) {
        self.departed.insert(first_bytes(key), departure);
    }

    /// The epoch of the pass in new invites.
    pub fn newest_pass_epoch(&self) -> u32 {
        self.passes.last().map_or(0, |pass| pass.epoch)
    }

    /// Whether `pass` was revoked before this roster.
    pub fn has_revoked(&self, pass: &PassRecord) -> bool {
        pass.epoch < self.newest_pass_epoch() && !self.passes.contains(pass)
    }

    /// Whether a loss has ever been accepted.
    pub fn names_a_loss(&self) -> bool {
        self.shards.iter().any(|plan| plan.history > 0)
    }

    /// The nodes with `role`, in order of number.
    pub fn with_role(&self, role: NodeRole) -> impl Iterator<Item = (NodeId, &NodeRecord)> {
        self.nodes.iter().filter(move |(_, record)| record.role == role).map(|(&node, record)| (node, record))
    }
}

pub(crate) fn first_bytes(key: PublicKey) -> [u8; 8] {
    *key.0.first_chunk().expect("a key has 32 bytes")
}

/// How a node left for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Departure {
    /// It handed its work over first.
    Retired,
    /// It was shut out at once.
    Evicted,
}

/// One failure domain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// The operator's name for it, as first spelt. Letter case does not matter.
    pub name: String,
    /// `None` while it has had only directory nodes, which may share a host with either kind.
    pub role: Option<NodeRole>,
    /// What its relays do.
    pub duty: Option<Duty>,
    /// Every address that its relays have had, loopback aside, so that a new name hides no former guard.
    pub relayed_at: BTreeSet<IpAddr>,
}

impl Host {
    /// What stands before the number of a host of release 0.1.0, until its name is known.
    pub const NAMELESS: &str = "recovered:";

    /// A host with no role yet.
    pub fn named(name: impl Into<String>) -> Self {
        Self { name: name.into(), role: None, duty: None, relayed_at: BTreeSet::new() }
    }

    /// Notes that the node with `card` is here. The first relay or storage node fixes the role, and the first relay the duty.
    pub fn take(&mut self, card: &NodeCard, duty: impl FnOnce() -> Duty) {
        if card.role != NodeRole::Directory {
            self.role.get_or_insert(card.role);
        }
        if card.role == NodeRole::Relay {
            self.duty.get_or_insert_with(duty);
            self.relayed_at.extend(card.machines());
        }
    }

    /// Whether two names are one host's.
    pub fn same_name(one: &str, other: &str) -> bool {
        one.eq_ignore_ascii_case(other)
    }
}

/// One admitted node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// Where other nodes dial it.
    pub contact: Contact,
    /// Its failure domain.
    pub host: HostId,
    /// Fixed for the node and its whole host.
    pub role: NodeRole,
    /// Whether it is staying.
    pub state: NodeState,
    /// See [`NodeCard::public_address`].
    pub public_address: Option<SocketAddr>,
    /// See [`NodeCard::more_addresses`].
    pub more_addresses: Vec<SocketAddr>,
    /// That of the newest card admitted.
    pub serial: u64,
}

impl NodeRecord {
    /// An active node, as its card describes it.
    pub fn new(card: &NodeCard, host: HostId) -> Self {
        let NodeCard { role, contact, public_address, more_addresses, serial, .. } = card.clone();
        Self { contact, host, role, state: NodeState::Active, public_address, more_addresses, serial }
    }

    /// The card that it was admitted with, given its host's name. The site is the host's, and is left out.
    pub fn card(&self, host: &str) -> NodeCard {
        let Self { role, contact, public_address, more_addresses, serial, .. } = self.clone();
        NodeCard { public_address, more_addresses, serial, ..NodeCard::new(role, host, contact) }
    }

    /// A relay's entry in the workers' map, less its site. See [`Roster::relay`].
    pub fn relay(&self, duty: Duty) -> crate::Relay {
        let contact =
            Contact { address: self.public_address.unwrap_or(self.contact.address), ..self.contact };
        crate::Relay {
            more_addresses: self.more_addresses.clone(),
            ..crate::Relay::new(self.host, duty, contact)
        }
    }
}

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    /// Guard or middle. Never holds mail.
    Relay,
    /// Swarm member. Never meets a worker.
    Storage,
    /// Admits nodes and signs maps. Never on a message's path.
    Directory,
}

impl fmt::Display for NodeRole {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Relay => "relay",
            Self::Storage => "storage",
            Self::Directory => "directory",
        })
    }
}

/// Whether a node is staying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// In service, or away for less than `replace_after`.
    Active,
    /// Handing its shards over.
    Retiring,
    /// Declared lost: it counts as a bad disk, not as a silent voter.
    Lost,
}

/// Where one shard should be, and where it was last seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlan {
    /// The members that the shard's leader works towards.
    pub target: Vec<NodeId>,
    /// The members of its last reported configuration.
    pub holders: Vec<NodeId>,
    /// That configuration's log index. A copy with an older one never campaigns.
    pub config_index: u64,
    /// The number of the history that the operator's last accepted loss began, or 0. A copy from an earlier one counts for nothing.
    pub history: u64,
    /// The one node that is to begin that history, until it has. Two that each began it could both grow a majority.
    pub founder: Option<Founder>,
}

/// Who begins a shard's new history, and from what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Founder {
    /// This node, whose copy is the best that is left.
    FromCopy(NodeId),
    /// This node, from nothing.
    Empty(NodeId),
}

impl Founder {
    /// The node.
    pub fn node(self) -> NodeId {
        let (Self::FromCopy(node) | Self::Empty(node)) = self;
        node
    }
}

impl ShardPlan {
    /// Every node that may have a copy: the holders, and then the rest of the target.
    pub fn members(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.holders.iter().chain(self.target.iter().filter(|node| !self.holders.contains(node))).copied()
    }
}

/// Settings that hold for the whole network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// How long mail waits.
    pub retention: Duration,
    /// The most bytes in one mailbox.
    pub mailbox_bytes_max: u64,
    /// How long a member may be away before it is replaced.
    pub replace_after: Duration,
    /// The pace at which one node sends copies to new members.
    pub copy_bytes_per_second: u64,
    /// The level of the protocol at which this version was made. The unsigned first version has 1.
    pub feature_level: u32,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            retention: Duration::from_hours(14 * 24),
            mailbox_bytes_max: 4_000_000_000,
            replace_after: Duration::from_mins(30),
            copy_bytes_per_second: 100_000_000,
            feature_level: 1,
        }
    }
}

impl Policy {
    /// This policy with the settings that are given, if a network could work with that.
    pub fn with(
        &self,
        retention: Option<Duration>,
        replace_after: Option<Duration>,
        mailbox_bytes_max: Option<u64>,
        copy_bytes_per_second: Option<u64>,
    ) -> Result<Self, &'static str> {
        let policy = Self {
            retention: retention.unwrap_or(self.retention),
            replace_after: replace_after.unwrap_or(self.replace_after),
            mailbox_bytes_max: mailbox_bytes_max.unwrap_or(self.mailbox_bytes_max),
            copy_bytes_per_second: copy_bytes_per_second.unwrap_or(self.copy_bytes_per_second),
            feature_level: self.feature_level,
        };
        policy.check().map(|()| policy)
    }

    /// Says which setting, if any, no network could work with.
    pub fn check(&self) -> Result<(), &'static str> {
        if self.retention < Duration::from_secs(1) {
            Err("retention must be at least one second")
        } else if self.replace_after < Duration::from_secs(1) {
            Err("replace_after must be at least one second")
        } else if self.mailbox_bytes_max == 0 || self.copy_bytes_per_second == 0 {
            Err("mailbox_bytes_max and copy_bytes_per_second must be above zero")
        } else {
            Ok(())
        }
    }
}
