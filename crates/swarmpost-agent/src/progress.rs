//! A directory node's record of how far each shard has got. A swarm that comes back on old disks cannot know that.
//!
//! It changes with every message, so it is kept outside the directory's log. Each node stores all that it has heard.

use std::{collections::BTreeMap, io, mem, time::Duration};

use bytes::Bytes;
use swarmpost_base::{Moment, NetworkId, NodeId, codec};
use swarmpost_log::{with_checksum, without_checksum};
use swarmpost_map::{Network, NodeRole};
use swarmpost_service::{Action, Disks, JobId};
use swarmpost_wire::report::{Control, Progress};

use crate::{NEVER, send};

const FILE: &str = "progress";
const VERSION: u8 = 1;
const WRITE_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct ProgressRecord {
    known: Progress,
    /// What has come from storage nodes since the last flush, for the other directory nodes.
    news: Progress,
    is_stale: bool,
    writing: Option<JobId>,
    next_write: Moment,
}

impl ProgressRecord {
    /// A file that cannot be read says nothing. The other nodes have it too.
    pub fn load(disks: &Disks, network: &Network) -> Self {
        let bytes = disks.data.read(FILE).ok().flatten().unwrap_or_default();
        let stored = without_checksum(&bytes).and_then(|bytes| codec::decode_versioned(VERSION, bytes).ok());
        let own = stored.filter(|(id, _): &(NetworkId, Progress)| *id == network.map.network_id());
        Self { known: own.map(|(_, known)| known).unwrap_or_default(), ..Self::default() }
    }

    pub fn all(&self) -> &Progress {
        &self.known
    }

    /// Of the shards that `node` may have a copy of.
    pub fn of_member(&self, network: &Network, node: NodeId) -> Progress {
        let mut progress = self.known.clone();
        progress.shards.retain(|shard, _| {
            network
                .roster
                .shards
                .get(shard.0 as usize)
                .is_some_and(|plan| plan.members().any(|member| member == node))
        });
        progress
    }

    pub fn hear(&mut self, network: &Network, from: NodeId, Progress { history_start, shards }: Progress) {
        if history_start != network.map.about.history_start() {
            return;
        }
        for kept in
            [&mut self.known, &mut self.news].into_iter().filter(|kept| kept.history_start != history_start)
        {
            *kept = Progress { history_start, shards: BTreeMap::new() };
        }
        let is_relayed = network.roster.nodes.get(&from).is_some_and(|node| node.role == NodeRole::Directory);
        for (shard, reached) in shards {
            let Some(plan) = network.roster.shards.get(shard.0 as usize) else { continue };
            let is_believed =
                is_relayed || (plan.history == reached.history && plan.members().any(|node| node == from));
            if is_believed && self.known.shards.get(&shard) < Some(&reached) {
                self.known.shards.insert(shard, reached);
                self.news.shards.extend((!is_relayed).then_some((shard, reached)));
                self.is_stale = true;
            }
        }
    }

    pub fn owns(&self, job: JobId) -> bool {
        self.writing == Some(job)
    }

    pub fn written(&mut self, result: io::Result<Bytes>) {
        self.writing = None;
        self.is_stale |= result.is_err();
    }

    pub fn flush(
        &mut self,
        now: Moment,
        (me, network): (Option<NodeId>, &Network),
        disks: &Disks,
        last_job: &mut JobId,
        out: &mut Vec<Action>,
    ) -> Moment {
        if !self.news.shards.is_empty() {
            let news = Control::Progress(Progress { shards: mem::take(&mut self.news.shards), ..self.news });
            network.signing_nodes().filter(|node| Some(*node) != me).for_each(|node| send(out, node, &news));
        }
        if !self.is_stale || self.writing.is_some() {
            return NEVER;
        }
        if now < self.next_write {
            return self.next_write;
        }
        let bytes = with_checksum(codec::encode_versioned(VERSION, &(network.map.network_id(), &self.known)));
        let disk = disks.data.clone();
        last_job.0 += 1;
        out.push(Action::Job(*last_job, Box::new(move || disk.replace(FILE, &bytes).map(|()| Bytes::new()))));
        (self.writing, self.is_stale, self.next_write) = (Some(*last_job), false, now + WRITE_GAP);
        NEVER
    }
}
