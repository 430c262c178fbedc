//! What all the groups of one node share.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::{Moment, NodeId, Random};
use swarmpost_service::Confirmed;

use crate::peers::Peers;
use crate::reserve_file::ReserveFile;
use crate::slots::Slots;
use crate::stutter::Stutter;
use crate::watermark::Watermarks;
use crate::{History, Plan, Settings};

/// What all the groups of one node share.
pub struct Node {
    pub settings: Settings,
    pub now: Moment,
    pub random: Random,
    pub peers: Peers,
    pub lost: BTreeSet<NodeId>,
    pub plan_version: u64,
    /// Whether the directory has yet to show that it has these plans. They may have come with one node's later backup.
    pub are_plans_secondhand: bool,
    /// The host of each node that has one.
    pub hosts: BTreeMap<NodeId, u32>,
    /// Of those whose site is known.
    pub sites: BTreeMap<NodeId, u32>,
    /// No leader keeps a lower term, since the plans' history began. `None` if they have none, and name none of a group's.
    pub first_term: Option<u64>,
    /// What the directory last answered.
    pub confirmed: Confirmed,
    pub watermarks: Watermarks,
    pub reserve_file: ReserveFile,
    pub slots: Slots,
    pub stutter: Stutter,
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

    /// Whether `node` is live, and hears this one too.
    pub fn is_in_touch(&self, now: Moment, node: NodeId) -> bool {
        node == self.settings.me || self.peers.live(now, node).is_some_and(|header| header.echo != 0)
    }

    /// Whether a confirmation of the time `at` came after `node`. Its disk was put in before that, so any move that it has
    /// forgotten was over by then.
    pub fn is_confirmed(&self, now: Moment, node: NodeId, at: Option<Moment>) -> bool {
        let came_at = if node == self.settings.me {
            None
        } else {
            Some(self.peers.live_since(now, node).unwrap_or(now))
        };
        at.is_some() && came_at <= at
    }

    /// Whether `history` is later than any that `plan` knows of.
    pub fn is_unplanned(&self, plan: &Plan, history: History) -> bool {
        self.first_term.is_some() && history.number > plan.history
    }

    /// Whether two nodes fail together.
    pub fn share_host(&self, one: NodeId, other: NodeId) -> bool {
        self.hosts.get(&one).is_some_and(|host| self.hosts.get(&other) == Some(host))
    }

    /// The most of `nodes` that stand in one site.
    pub fn most_in_one_site(&self, nodes: &BTreeSet<NodeId>) -> usize {
        let sites = nodes.iter().filter_map(|node| self.sites.get(node));
        sites.clone().map(|site| sites.clone().filter(|other| *other == site).count()).max().unwrap_or(0)
    }

    /// Whether `node` has groups waiting for their turn to be opened, or to campaign.
    pub fn is_backed_up(&self, now: Moment, node: NodeId) -> bool {
        if node == self.settings.me {
            return self.peers.is_backed_up;
        }
        self.peers.live(now, node).is_some_and(|header| header.is_backed_up)
    }

    /// Whether `node` is live, and has disk space.
    pub fn has_room(&self, now: Moment, node: NodeId) -> bool {
        if node == self.settings.me {
            return !self.peers.disk_full;
        }
        self.peers.live(now, node).is_some_and(|header| !header.disk_full)
    }
}
