//! What a node's process sees of its disk, its sockets and its peers, and its logic cannot.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::NodeId;

/// A disk that has not finished a write in this time counts as failing, until it does.
pub const DISK_STALL: Duration = Duration::from_secs(5);

/// One node's surroundings. The default has nothing wrong.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// Why the data folder cannot be trusted with a write just now. Being full is no failure.
    pub disk_failure: Option<String>,
    /// The number of the data folder's file system. Nodes on one host with the same number share its space.
    pub device: Option<u64>,
    /// Whether peers turn this process away, because they keep another with its key.
    pub displaced: bool,
    /// Processes that this node has lately turned away.
    pub twins: Vec<Twin>,
    /// Peers that reach this node, but do not answer at their addresses in the roster.
    pub undiallable: Vec<NodeId>,
    /// What the kernel allows a relay's UDP socket, and what the relay asked for, if that is more.
    pub capped_udp_bytes: Option<(u64, u64)>,
    /// Where the node serves metrics.
    pub metrics_address: Option<SocketAddr>,
}

/// A second process with one node's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Twin {
    /// Whose key it has.
    pub node: NodeId,
    /// The address in its own settings.
    pub address: SocketAddr,
    /// Where it connects from.
    pub from: IpAddr,
}
