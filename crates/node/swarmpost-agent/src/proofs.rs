//! What a node shows the directory besides its report: that its disk takes a write now, and which links it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::{Moment, NodeId};
use swarmpost_map::{Duty, Network};
use swarmpost_service::{Action, Disks, JobId};
use swarmpost_wire::report::Control;

use crate::send;

const PROOF_FILE: &str = "proof";
/// A link that has been down for this long is not just being dialled.
const UNLINKED_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Proofs {
    /// The write that is under way, and who waits for it.
    writing: Option<(JobId, NodeId)>,
    unlinked_since: BTreeMap<NodeId, Moment>,
}

impl Proofs {
    /// An idle disk that has hung shows nothing for seconds, so a roll call has it write.
    pub fn prove_disk(&mut self, to: NodeId, disks: &Disks, last_job: &mut JobId, out: &mut Vec<Action>) {
        send(out, to, &Control::DiskProof { is_done: false });
        let job = self.writing.map(|(job, _)| job).unwrap_or_else(|| {
            let disk = disks.data.clone();
            let write = move || {
                let file = disk.create(PROOF_FILE)?;
                let written = file.write_at(&[0], 0).and_then(|()| file.sync());
                disk.remove(PROOF_FILE).and(written).map(|()| Bytes::new())
            };
            last_job.0 += 1;
            out.push(Action::Job(*last_job, Box::new(write)));
            *last_job
        });
        self.writing = Some((job, to));
    }

    pub fn owns(&self, job: JobId) -> bool {
        self.writing.is_some_and(|(own, _)| own == job)
    }

    /// Only that it ended counts. A disk that is full, or fails, says so in the report.
    pub fn written(&mut self, out: &mut Vec<Action>) {
        if let Some((_, to)) = self.writing.take() {
            send(out, to, &Control::DiskProof { is_done: true });
        }
    }

    /// The next hops of the relay `me` to which it has had no link for a while.
    pub fn unlinked(
        &mut self,
        now: Moment,
        me: NodeId,
        network: &Network,
        connected: impl Iterator<Item = NodeId>,
    ) -> Vec<NodeId> {
        let mut hops: BTreeSet<_> = match network.roster.duty(me) {
            None => return Vec::new(),
            Some(Duty::Middle) => network.map.swarms.values().flatten().copied().collect(),
            Some(Duty::Read | Duty::Send) => {
                network.map.relays_with(Duty::Middle).map(|(node, _)| node).collect()
            }
        };
        connected.for_each(|peer| _ = hops.remove(&peer));
        let since = |hop| (hop, self.unlinked_since.get(&hop).copied().unwrap_or(now));
        self.unlinked_since = hops.into_iter().map(since).collect();
        self.unlinked_since
            .iter()
            .filter(|(_, since)| now - **since >= UNLINKED_AFTER)
            .map(|(hop, _)| *hop)
            .collect()
    }
}
