//! Tells the middles while this member has no quorum.
//!
//! A middle that reaches few of a swarm cannot see whether those few reach the rest, and so can still serve a follower.

use std::time::Duration;

use swarmpost_base::{Moment, NodeId, codec};
use swarmpost_map::Duty;
use swarmpost_replica::Lead;
use swarmpost_service::Context;
use swarmpost_wire::peer::{Isolated, PeerFrame};

use crate::shards::Shards;

/// A start or an election is over by then.
const TOLD_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Isolation {
    since: Option<Moment>,
    is_told: bool,
}

impl Isolation {
    pub fn review(&mut self, cx: &mut Context<'_>, shards: &Shards) {
        let leads = shards.held.keys().map(|&shard| shards.replicas.lead(cx.now, shard));
        let mut leads = leads.filter(|lead| *lead != Lead::Absent).peekable();
        let is_isolated = leads.peek().is_some() && leads.all(|lead| lead == Lead::NoQuorum);
        self.since = is_isolated.then(|| self.since.unwrap_or(cx.now.moment));
        let is_lasting = self.since.is_some_and(|since| cx.now.moment - since >= TOLD_AFTER);
        if std::mem::replace(&mut self.is_told, is_lasting) != is_lasting {
            let middles: Vec<_> = cx.network.map.relays_with(Duty::Middle).map(|(node, _)| node).collect();
            middles.into_iter().for_each(|middle| self.tell(cx, middle));
        }
    }

    /// A middle forgets what it was told when the connection ends.
    pub fn peer_up(&self, cx: &mut Context<'_>, peer: NodeId) {
        if self.is_told && cx.network.roster.duty(peer) == Some(Duty::Middle) {
            self.tell(cx, peer);
        }
    }

    fn tell(&self, cx: &mut Context<'_>, middle: NodeId) {
        cx.send(middle, PeerFrame::Member(codec::encode(&Isolated(self.is_told)).into()));
    }
}
