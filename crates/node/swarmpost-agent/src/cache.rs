//! The map on disk, which lets a node restart while the directory is down.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use swarmpost_base::{Moment, NodeId};
use swarmpost_disk::Disk;
use swarmpost_map::{Genesis, Map, Network, NodeRole, Roster, ShardPlan};
use swarmpost_service::{Action, Disks, JobId};

use crate::NEVER;

/// The name of a stored map.
pub const FILE: &str = "map";
/// A large map is half a megabyte, and changes every second while shards move.
const WRITE_GAP: Duration = Duration::from_secs(2);
/// Moves that a node has no part in wait this much longer for each node of the fleet, so that writing costs the same in any.
/// A node that restarts meanwhile has them again from its peers.
const SLACK_PER_NODE: Duration = Duration::from_millis(15);

/// Two copies. The data folder has the newest. The spare, beside the keys, outlives a wiped data folder, and is written
/// whenever anything changes but where shards are and the onion keys, which the nodes report again.
pub(crate) struct Cache {
    main_is_stale: bool,
    spare_is_stale: bool,
    /// The running job, whether it writes the spare too, and the version.
    writing: Option<(JobId, bool, u64)>,
    /// The last version that this process has written.
    pub stored: u64,
    next_write: Moment,
    /// How long after `next_write` all that is unwritten may wait.
    slack: Duration,
    failing: bool,
}

impl Cache {
    /// The newer of the copies that still verify, or a blank network.
    pub fn load(disks: &Disks, genesis: &Genesis) -> (Self, Network) {
        let blank = genesis.blank();
        let [main, spare] = [&disks.data, &disks.keys].map(|disk| read(disk.as_ref(), genesis));
        let in_step = matches!((&main, &spare), (Some(main), Some(spare)) if !outdates(main, spare));
        let cache = Self {
            main_is_stale: !in_step && (main.is_some() || spare.is_some()),
            spare_is_stale: !in_step,
            writing: None,
            stored: 0,
            next_write: Moment::default(),
            slack: Duration::ZERO,
            failing: false,
        };
        (cache, main.into_iter().chain(spare).max_by_key(|network| network.version).unwrap_or(blank))
    }

    /// `network` has taken the place of version `former`.
    pub fn note_change(&mut self, former: u64, network: &Network, me: Option<NodeId>) {
        let (news, nodes) =
            (network.news_since(former).filter(|news| !news.is_lasting), &network.roster.nodes);
        let is_bystander = |me: NodeId| {
            news.is_some_and(|news| !news.members.contains(&me))
                && nodes.get(&me).is_some_and(|record| record.role != NodeRole::Directory)
        };
        let slack =
            if me.is_some_and(is_bystander) { SLACK_PER_NODE * nodes.len() as u32 } else { Duration::ZERO };
        self.slack = if self.main_is_stale { self.slack.min(slack) } else { slack };
        self.main_is_stale = true;
        if news.is_none() {
            self.spare_is_stale = true;
            self.next_write = Moment::default();
        }
    }

    pub fn owns(&self, job: JobId) -> bool {
        self.writing.is_some_and(|(running, ..)| running == job)
    }

    pub fn written(&mut self, now: Moment, result: io::Result<Bytes>) {
        let Some((_, with_spare, version)) = self.writing.take() else { return };
        if let Err(error) = &result {
            if !self.failing {
                tracing::warn!(%error, "could not cache the map; trying again");
            }
            self.main_is_stale = true;
            self.spare_is_stale |= with_spare;
            (self.next_write, self.slack) = (now + WRITE_GAP, Duration::ZERO);
        } else {
            self.stored = version;
        }
        self.failing = result.is_err();
    }

    pub fn flush(
        &mut self,
        now: Moment,
        network: &Arc<Network>,
        disks: &Disks,
        last_job: &mut JobId,
        out: &mut Vec<Action>,
    ) -> Moment {
        if self.writing.is_some() || !self.main_is_stale {
            return NEVER;
        }
        if now < self.next_write + self.slack {
            return self.next_write + self.slack;
        }
        let (network, disks, with_spare) = (network.clone(), disks.clone(), self.spare_is_stale);
        let version = network.version;
        last_job.0 += 1;
        out.push(Action::Job(
            *last_job,
            Box::new(move || {
                let bytes = network.update_for_node(0);
                // While it is shared, a new version has to copy it.
                drop(network);
                let spare = if with_spare { disks.keys.replace(FILE, &bytes) } else { Ok(()) };
                disks.data.replace(FILE, &bytes).and(spare).map(|()| Bytes::new())
            }),
        ));
        self.writing = Some((*last_job, with_spare, version));
        (self.main_is_stale, self.spare_is_stale) = (false, false);
        self.next_write = now + WRITE_GAP;
        NEVER
    }
}

/// The copy on `disk`, if it has one that verifies.
pub fn read(disk: &(dyn Disk + 'static), genesis: &Genesis) -> Option<Network> {
    let bytes = disk.read(FILE).ok()??;
    genesis
        .updated(&genesis.blank(), &bytes)
        .inspect_err(|error| tracing::warn!(%error, "ignoring a cached map"))
        .ok()?
}

/// Whether `new` differs from `old` in what the spare is for.
fn outdates(new: &Network, old: &Network) -> bool {
    lasting(new) != lasting(old) || new.signers() != old.signers() || new.is_released() != old.is_released()
}

/// A network less what changes by itself. Only that is named, so that a new field is kept unless it is put here.
fn lasting(Network { map, roster, .. }: &Network) -> (Map, Roster) {
    let unplaced = |plan: &ShardPlan| ShardPlan {
        target: Vec::new(),
        holders: Vec::new(),
        config_index: 0,
        ..plan.clone()
    };
    let (swarms, onion_keys) = Default::default();
    (
        Map { version: 0, shards: Vec::new(), swarms, onion_keys, ..map.clone() },
        Roster { shards: roster.shards.iter().map(unplaced).collect(), ..roster.clone() },
    )
}
