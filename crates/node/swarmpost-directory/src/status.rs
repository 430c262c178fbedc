//! How the network stands, as the directory's leader sees it.

use std::{collections::BTreeSet, fmt::Display, net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};
use swarmpost_base::{NodeId, PublicKey, ShardId, SwarmId};
use swarmpost_map::{Duty, NodeRole, NodeState, Policy};
use swarmpost_wire::{machine::Twin, report::CopyHealth};

use crate::site_status::SiteStatus;

const NAMED_MAX: usize = 8;

/// Everything that the directory knows. It names no mailbox and no worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The newest signed version.
    pub version: u64,
    /// The directory node that answered.
    pub leader: NodeId,
    /// That node does not lead, and found no leader to ask. Nothing is planned or replaced meanwhile.
    pub leaderless: bool,
    /// Whether the shards have been created.
    pub founded: bool,
    /// What founding is waiting for, until then.
    pub founding_waits_for: Option<String>,
    /// Every shard has a leader, and there are relays for a whole path.
    pub serving: bool,
    /// It is serving, and every active node is up, ready, and holds the workers' newest map.
    pub ready: bool,
    /// No shard is moving or waiting to, no node is retiring, and no change is waiting to be planned.
    pub settled: bool,
    /// So much of the fleet is silent that the directory suspects itself, and replaces nobody.
    pub suspects_itself: bool,
    /// The leader is new, and nodes that look silent may simply not have reported to it yet.
    pub listening: bool,
    /// The directory may have been restored, and changes nothing until these nodes have reported or are declared lost.
    pub awaited: Vec<NodeId>,
    /// The settings in force.
    pub policy: Policy,
    /// The epochs of the passes that guards accept.
    pub pass_epochs: Vec<u32>,
    /// The directory nodes whose keys sign the map.
    pub signers: Vec<NodeId>,
    /// Every node in the roster, by number. A retired node is no longer here.
    pub nodes: Vec<NodeStatus>,
    /// Every swarm, by number.
    pub swarms: Vec<SwarmStatus>,
    /// Every shard, by number.
    pub shards: Vec<ShardStatus>,
    /// Every site.
    pub sites: Vec<SiteStatus>,
    /// The shards whose leaders have a damaged entry that no member has mended.
    pub unmended: BTreeSet<ShardId>,
    /// The shards that have long been waiting for locks to come back after a loss.
    pub awaiting_locks: BTreeSet<ShardId>,
    /// In a survey by a node that does not lead: the one that does.
    pub unreached_leader: Option<NodeId>,
    /// The signers for whom a version has long been waiting.
    pub not_signing: Vec<NodeId>,
}

/// One node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its number.
    pub node: NodeId,
    /// What it does.
    pub role: NodeRole,
    /// Whether it is staying.
    pub state: NodeState,
    /// What it does, if it is a relay.
    pub duty: Option<Duty>,
    /// Its identity.
    pub key: PublicKey,
    /// Its host's name.
    pub host: String,
    /// Where it listens.
    pub address: SocketAddr,
    /// The swarm that it is planned into.
    pub swarm: Option<SwarmId>,
    /// Whether it is reporting, with a disk that works.
    pub up: bool,
    /// Whether it is up and can serve.
    pub ready: bool,
    /// Why it is not up, if it is reporting.
    pub disk_failure: Option<String>,
    /// A second process with its key, which some node turns away.
    pub twin: Option<Twin>,
    /// It runs, but does not answer at `address`, or no onion can pass it for want of links.
    pub undiallable: bool,
    /// See [`swarmpost_wire::machine::Machine::capped_udp_bytes`].
    pub capped_udp_bytes: Option<(u64, u64)>,
    /// Where it last said that it serves metrics.
    pub metrics_address: Option<SocketAddr>,
    /// Time since it was last up, or else since it was admitted or this leader began to listen, whichever is later.
    pub silent_for: Duration,
    /// Its software's version, once it has reported to this leader.
    pub release: Option<String>,
    /// How far its clock is ahead of the fleet's median.
    pub clock_error_ms: i64,
    /// Space left for its data, as last reported.
    pub free_bytes: Option<u64>,
    /// The size of its copies.
    pub stored_bytes: u64,
    /// The size of all nodes' copies on its disk.
    pub disk_stored_bytes: u64,
    /// Shards whose last confirmed configuration includes it.
    pub shards_held: u32,
}

/// One swarm.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SwarmStatus {
    /// Its number.
    pub swarm: SwarmId,
    /// Its planned members. Empty while it is being dissolved.
    pub members: Vec<NodeId>,
}

/// One shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardStatus {
    /// Its number.
    pub shard: ShardId,
    /// The swarm that workers use.
    pub swarm: SwarmId,
    /// Whether it takes mail.
    pub outlook: Outlook,
    /// The member that says it leads.
    pub leader: Option<NodeId>,
    /// The voters of its newest reported configuration.
    pub voters: Vec<NodeId>,
    /// Each member of that configuration, learners included.
    pub copies: Vec<CopyStatus>,
    /// How many more voters can stop before it does. Negative if it has too few now.
    pub spare_voters: i32,
    /// The change of members that is under way or queued.
    pub moving: Option<Move>,
    /// The size of its largest copy.
    pub bytes: u64,
    /// Over all members, averaged over about a minute.
    pub requests_per_second: f64,
    /// Whether it alone draws more requests than a swarm's fair share.
    pub hot: bool,
}

/// Whether a shard takes mail. Only its members can tell, so a report that is missing proves nothing by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outlook {
    /// Its leader says that it does.
    Serving,
    /// No leader says so, but its members have not given up. They are electing one, or the directory cannot hear it.
    Unconfirmed,
    /// Its members say that it does not.
    Refusing,
    /// It refuses mail, and no member that is away could change that. Only accepting the loss can.
    Stranded,
    /// None of its voters is reporting.
    Silent,
}

/// One member's copy of a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopyStatus {
    /// The member.
    pub node: NodeId,
    /// `None` if the member is silent or reports no copy.
    pub health: Option<CopyHealth>,
}

/// A change of one shard's members.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    /// The swarm that will serve it, which may be the same one.
    pub to: SwarmId,
    /// Whether it has begun. Moves queue so that few run at once.
    pub started: bool,
    /// What the new members still have to copy, in all.
    pub bytes_left: u64,
}

/// Too few relays to carry mail safely.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayShortage {
    /// Whether some mail has no path at all. Otherwise one more failure would stop it.
    pub stops_mail: bool,
    /// The duties that are short.
    pub duties: Vec<Duty>,
    /// For the operator, such as "no host relaying as a middle".
    pub words: String,
}

impl Status {
    /// Why stopping all of `nodes` now would interrupt service. `None` if it would not.
    pub fn why_not_stop(&self, nodes: &[NodeId]) -> Option<String> {
        if self.listening {
            return Some("the directory has a new leader, which is still collecting reports".to_owned());
        }
        for shard in self.shards.iter().filter(|shard| shard.voters.iter().any(|voter| nodes.contains(voter)))
        {
            // A copy is of no help on a node that is not ready, as when its disk has just hung.
            let is_lost_to_it = |copy: &&CopyStatus| {
                copy.health == Some(CopyHealth::Current)
                    && shard.voters.contains(&copy.node)
                    && (nodes.contains(&copy.node) || self.node(copy.node).is_none_or(|node| !node.ready))
            };
            if shard.spare_voters < shard.copies.iter().filter(is_lost_to_it).count() as i32 {
                return Some(format!("{} in {} would be left without a majority", shard.shard, shard.swarm));
            }
            let is_reached =
                |voter: &&NodeId| self.node(**voter).is_some_and(|node| node.ready && !node.undiallable);
            let mut reached = shard.voters.iter().filter(is_reached).peekable();
            if reached.peek().is_some() && reached.all(|voter| nodes.contains(voter)) {
                return Some(format!("{} would have no member that relays can reach", shard.swarm));
            }
        }
        let stops = |role| {
            self.nodes.iter().any(|status| status.role == role && status.up && nodes.contains(&status.node))
        };
        if let Some(shortage) = self.relay_shortage(nodes).filter(|_| stops(NodeRole::Relay)) {
            return Some(format!("that would leave {}", shortage.words));
        }
        let left = self.nodes.iter().filter(|status| status.ready && !nodes.contains(&status.node));
        let signers = left.filter(|status| self.signers.contains(&status.node)).count();
        (stops(NodeRole::Directory) && signers <= self.signers.len() / 2)
            .then(|| "the directory would be left without a majority".to_owned())
    }

    /// Whether there is such a shard, and only accepting its loss can help it.
    pub fn is_stranded(&self, shard: ShardId) -> bool {
        self.shards.get(shard.0 as usize).is_some_and(|shard| shard.outlook == Outlook::Stranded)
    }

    /// Whether damage that no member can mend holds up `shard`, though it has a leader and none that is away may return.
    pub fn is_blocked_by_damage(&self, shard: ShardId) -> bool {
        let may_return =
            |voter: &NodeId| self.node(*voter).is_some_and(|node| !node.up && node.state != NodeState::Lost);
        self.shards.get(shard.0 as usize).is_some_and(|shard| {
            shard.leader.is_some()
                && shard.outlook != Outlook::Stranded
                && !shard.voters.iter().any(may_return)
                && (self.unmended.contains(&shard.shard)
                    || shard
                        .copies
                        .iter()
                        .flat_map(|copy| &copy.health)
                        .any(CopyHealth::is_blocked_by_damage))
        })
    }

    /// Why one of `nodes` is not yet back at full strength. `None` if they all are.
    pub fn why_not_ready(&self, nodes: &[NodeId]) -> Option<String> {
        let is_behind = |node| {
            let mut copies = self.shards.iter().flat_map(|shard| &shard.copies);
            copies.any(|copy| copy.node == node && copy.health != Some(CopyHealth::Current))
        };
        nodes.iter().filter_map(|&node| self.node(node)).find_map(|status| {
            let why = match &status.disk_failure {
                Some(reason) => &format!("has a failing disk: {reason}"),
                None if !status.up => "is not reporting",
                None if status.undiallable => "cannot be dialled, or lacks its links",
                None if !status.ready => "is not ready",
                None if is_behind(status.node) => "is still catching up",
                None => return None,
            };
            Some(format!("{} {why}", status.node))
        })
    }

    /// What is wrong with the relays that work, leaving out the nodes in `without`.
    pub fn relay_shortage(&self, without: &[NodeId]) -> Option<RelayShortage> {
        let hosts = |duty, only_working: bool| {
            let works =
                |status: &NodeStatus| status.ready && !status.undiallable && !without.contains(&status.node);
            let relays = self
                .nodes
                .iter()
                .filter(|status| status.duty == Some(duty) && (!only_working || works(status)));
            relays.map(|relay| &relay.host).collect::<BTreeSet<_>>().len()
        };
        // The smallest network has two hosts for each duty, and must be able to restart one.
        let is_short =
            |&(duty, working): &(Duty, usize)| working == 0 || working == 1 && hosts(duty, false) > 2;
        let mut short =
            Vec::from_iter(Duty::ALL.map(|duty| (duty, hosts(duty, true))).into_iter().filter(is_short));
        short.sort_by_key(|&(_, working)| working);
        let words = |&(duty, working): &(Duty, usize)| {
            format!("{} host relaying as a {duty}", if working == 0 { "no" } else { "only 1" })
        };
        Some(RelayShortage {
            stops_mail: short.first()?.1 == 0,
            duties: short.iter().map(|&(duty, _)| duty).collect(),
            words: Vec::from_iter(short.iter().map(words)).join(", and "),
        })
    }

    /// Whether some shard waits for the operator to say if its files are from a backup.
    pub fn awaits_operator(&self) -> bool {
        let mut copies = self.shards.iter().flat_map(|shard| &shard.copies);
        copies.any(|copy| copy.health == Some(CopyHealth::Waiting(swarmpost_wire::report::Wait::Operator)))
    }

    /// The node with this number, unless it has left or never joined.
    pub fn node(&self, node: NodeId) -> Option<&NodeStatus> {
        self.nodes.binary_search_by_key(&node, |status| status.node).ok().map(|index| &self.nodes[index])
    }
}

/// For the operator to read: the first few, and how many more there are.
pub fn some(all: impl IntoIterator<Item = impl Display>) -> String {
    let mut all = all.into_iter();
    let named: Vec<_> = all.by_ref().take(NAMED_MAX).map(|item| item.to_string()).collect();
    match all.count() {
        0 => named.join(", "),
        more => format!("{} and {more} more", named.join(", ")),
    }
}
