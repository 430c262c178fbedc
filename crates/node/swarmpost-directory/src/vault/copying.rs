//! A directory node copies the others' deposits whenever it meets them. No shard need be running for a new node to have all.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{Moment, NodeId, ShardId, codec};
use swarmpost_map::NodeRole;
use swarmpost_service::{Action, Context};
use swarmpost_wire::deposits::{Change, Deposits};
use swarmpost_wire::peer::{Channel, PeerFrame};

use super::{Asker, Files, Vault};

/// A shard's slips have version 1.
const VERSION: u8 = 2;
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
enum Note {
    /// Asks for the shards past `after` whose deposits have other digests than these.
    Ask { after: Option<ShardId>, digests: BTreeMap<ShardId, u64> },
    /// The first of those. If there are none, that was all.
    Give(BTreeMap<ShardId, Deposits>),
}

impl Note {
    fn to(&self, node: NodeId) -> Action {
        Action::Send(node, Channel::Live, PeerFrame::Deposits(codec::encode_versioned(VERSION, self).into()))
    }
}

#[derive(Default)]
pub(super) struct Copying {
    /// When to ask each node again. `None` once all of its deposits are here.
    due: BTreeMap<NodeId, Option<Moment>>,
    is_filled: bool,
}

impl Vault {
    /// Whether it has had the deposits of most signers, and so every lock that has waited for the directory.
    pub fn is_filled(&self) -> bool {
        self.copying.is_filled
    }

    /// Either of the two may have been away.
    pub fn meet(&mut self, node: NodeId) {
        self.copying.due.remove(&node);
    }

    pub(super) fn hear_fellow(&mut self, now: Moment, from: NodeId, bytes: &[u8]) {
        match codec::decode_versioned(VERSION, bytes) {
            Ok(Note::Ask { after, digests }) => {
                let give = move |files: &Files| {
                    Vec::from_iter(files.news(&digests, after).map(|news| Note::Give(news).to(from)))
                };
                self.tasks.insert(Asker::Fellow(from), Box::new(give));
            }
            Ok(Note::Give(news)) if news.is_empty() => _ = self.copying.due.insert(from, None),
            Ok(Note::Give(news)) => {
                self.copying.due.insert(from, Some(now + ANSWER_WAIT_MAX));
                self.keep_and_ask(from, news)
            }
            Err(_) => {}
        }
    }

    /// Returns when there may be more to do.
    pub(super) fn copy(&mut self, cx: &Context<'_>) -> Option<Moment> {
        let (now, network) = (cx.now.moment, cx.network);
        let mut wake_at = None;
        for (node, _) in network.roster.with_role(NodeRole::Directory).filter(|(node, _)| *node != cx.me) {
            let due = match self.copying.due.get(&node) {
                Some(None) => continue,
                Some(&due) if due > Some(now) => due,
                _ => {
                    self.keep_and_ask(node, BTreeMap::new());
                    Some(now + ANSWER_WAIT_MAX)
                }
            };
            self.copying.due.insert(node, due);
            wake_at = wake_at.into_iter().chain(due).min();
        }
        let is_copied = |node: &NodeId| *node == cx.me || self.copying.due.get(node) == Some(&None);
        self.copying.is_filled |=
            network.signing_nodes().filter(is_copied).count() >= network.signers().majority();
        wake_at
    }

    fn keep_and_ask(&mut self, node: NodeId, news: BTreeMap<ShardId, Deposits>) {
        let task = move |files: &Files| {
            let after = news.keys().next_back().copied();
            let kept = news.into_iter().try_for_each(|(shard, Deposits(all))| {
                files.change(shard, Change { add: Vec::from_iter(all), remove: Vec::new() }).map(drop)
            });
            Vec::from_iter(
                kept.and_then(|()| files.digests()).map(|digests| Note::Ask { after, digests }.to(node)),
            )
        };
        self.tasks.insert(Asker::Itself(node), Box::new(task));
    }
}
