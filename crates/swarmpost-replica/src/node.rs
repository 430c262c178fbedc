//! What all the groups of one node share.

use std::collections::BTreeSet;

use swarmpost_base::{Moment, NodeId, Random};

use crate::Settings;
use crate::peers::Peers;
use crate::watermark::Watermarks;

/// What all the groups of one node share.
pub struct Node {
    pub settings: Settings,
    pub now: Moment,
    pub random: Random,
    pub peers: Peers,
    pub lost: BTreeSet<NodeId>,
    pub plan_version: u64,
    pub watermarks: Watermarks,
    pub totals: Totals,
}

/// Running totals since the node started.
#[derive(Default)]
pub struct Totals {
    pub campaigns: u64,
    pub elections_won: u64,
    pub handovers: u64,
    pub syncs: u64,
    pub frames_sent: u64,
    pub copied_bytes: u64,
    pub snapshots_installed: u64,
    pub entries_repaired: u64,
    pub scrubbed_bytes: u64,
    pub disk_failures: u64,
    pub copies_deleted: u64,
}

impl Node {
    /// Whether `node` is this one, or has been heard from lately.
    pub fn is_live(&self, now: Moment, node: NodeId) -> bool {
        node == self.settings.me || self.peers.live(now, node).is_some()
    }

    /// Whether `node` is live, and has disk space.
    pub fn has_room(&self, now: Moment, node: NodeId) -> bool {
        if node == self.settings.me {
            return !self.peers.disk_full;
        }
        self.peers.live(now, node).is_some_and(|header| !header.disk_full)
    }
}
