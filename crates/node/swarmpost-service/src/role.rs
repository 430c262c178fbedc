//! What a relay, a storage node or a directory node adds to the agent.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use swarmpost_base::{MailboxId, Moment, NodeId, Now, Random, ShardId};
use swarmpost_map::{Epochs, Expiry, Map, Network, Roster};
use swarmpost_onion::Keyring;
use swarmpost_wire::peer::{Channel, PeerFrame};
use swarmpost_wire::report::{Hindrances, Order, Reached, RoleReport, ShardReport};

use crate::{Action, Event, JobId, Running};

/// A relay's or a storage node's logic. It is built once the node knows its number and has a map.
pub trait Role {
    /// Takes one event. The agent answers pings and keeps control frames, calls and its own jobs to itself.
    fn handle(&mut self, cx: &mut Context<'_>, event: Event);
    /// As [`crate::Service::flush`].
    fn flush(&mut self, cx: &mut Context<'_>) -> Moment;
    /// `cx.network` is new. Also called once before anything else.
    fn network_changed(&mut self, cx: &mut Context<'_>);
    /// Carries out an order, which may be a repeat.
    fn obey(&mut self, _cx: &mut Context<'_>, _order: Order) {}
    /// Whether it waits to hear from the directory that the map is the newest.
    fn doubts_map(&self) -> bool {
        false
    }
    /// Takes what the signers have answered.
    fn map_confirmed(&mut self, _confirmed: Confirmed) {}
    /// Whether the directory has yet to show that it has this map.
    fn map_is_secondhand(&mut self, _is_secondhand: bool) {}
    /// The directory nodes that the operator has told it are lost, and that no map calls so yet.
    fn told_lost(&self) -> Vec<NodeId> {
        Vec::new()
    }
    /// The operator has declared these nodes lost, and no map can say so.
    fn hear_lost(&mut self, _cx: &mut Context<'_>, _nodes: Vec<NodeId>) {}
    /// How far the shards that it leads have got.
    fn progress(&self) -> BTreeMap<ShardId, Reached> {
        BTreeMap::new()
    }
    /// The shards of which it has a current copy that lacks the given entry.
    fn lacking(&self, _entries: &BTreeMap<ShardId, Reached>) -> Vec<ShardId> {
        Vec::new()
    }
    /// The epochs of the shards that it leads, where `map` has others.
    fn unpublished_epochs(&self, _map: &Map) -> BTreeMap<ShardId, Epochs> {
        BTreeMap::new()
    }
    /// How far the mail of the shards that it leads has expired, where `roster` says otherwise.
    fn unpublished_expiry(&self, _roster: &Roster) -> BTreeMap<ShardId, Expiry> {
        BTreeMap::new()
    }
    /// The organisations' books that are kept in the shards that it leads.
    fn books(&self) -> BTreeSet<MailboxId> {
        BTreeSet::new()
    }
    /// The shards that it leads in which a sender has lately claimed a loss, with no proof.
    fn claimed_losses(&self, _now: Now) -> Vec<ShardId> {
        Vec::new()
    }
    /// What keeps readers from the shards that it leads. `copies` are from its report.
    fn hindrances(&self, _now: Now, _network: &Network, _copies: &[ShardReport]) -> Hindrances {
        Hindrances::default()
    }
    /// Whether it has yet to offer the mail of a log that was set aside.
    fn is_handing_over(&self) -> bool {
        false
    }
    /// The operator is about to rely on its next report.
    fn check_files(&mut self) {}
    /// The role's state, for the directory and for metrics.
    fn report(&self, now: Now) -> RoleReport;
}

/// What the agent lends its role for one call.
pub struct Context<'a> {
    /// The time.
    pub now: Now,
    /// This node.
    pub me: NodeId,
    /// The newest verified network.
    pub network: &'a Arc<Network>,
    /// The node's onion keys.
    pub keyring: &'a mut Keyring,
    /// The only source of randomness.
    pub random: &'a mut Random,
    /// The number of the last job started.
    pub last_job: &'a mut JobId,
    /// Where actions go.
    pub out: &'a mut Vec<Action>,
}

impl Context<'_> {
    /// Sends a frame on the live connection.
    pub fn send(&mut self, to: NodeId, frame: PeerFrame) {
        self.out.push(Action::Send(to, Channel::Live, frame));
    }

    /// Runs `work` off the node's thread.
    pub fn start_job<T: Send + 'static>(&mut self, work: impl FnOnce() -> T + Send + 'static) -> Running<T> {
        Running::start(self.last_job, self.out, work)
    }
}

/// What the signers have told a storage node whose swarm may be on old disks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Confirmed {
    /// A majority of them, asked then or later, knew of no newer map.
    pub at: Option<Moment>,
    /// How far they knew shards to have got.
    pub reached: BTreeMap<ShardId, Reached>,
    /// For each shard of which some signer is no witness: as `at`, counting only those who are.
    pub witnessed_at: BTreeMap<ShardId, Option<Moment>>,
}
