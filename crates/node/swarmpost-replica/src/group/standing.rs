//! How a copy's standing changes: at a start, on passing its incarnation, on losing it, and at a clean stop.

use rand::RngExt;
use swarmpost_base::{NodeId, limits::SWARM_MEMBERS_MIN};
use swarmpost_log::Log;

use super::{End, ShardCopy};
use crate::KIND_INCARNATION;
use crate::incarnations::{Incarnation, Incarnations, Process};
use crate::node::Node;
use crate::recorded::Recorded;
use crate::rule::Standing;
use crate::watermark::Proof;

/// How a log that has just been opened stands.
pub fn at_start(node: &mut Node, log: &Log, recorded: &Recorded) -> Standing {
    let nonce = node.random.random();
    let is_met = |proof: &Proof| {
        proof.identity == recorded.identity && proof.mark.is_met_by(log, recorded.membership.index)
    };
    match node.watermarks.take_inherited(recorded.identity.group) {
        _ if recorded.refilling => Standing::Refilling(nonce),
        (Some(watermark), _) if is_met(&watermark) && !log.cut_tail() => watermark.standing,
        (None, Some(note @ Proof { standing: Standing::Resumed { incarnation, .. }, .. }))
            if is_met(&note) =>
        {
            Standing::Clean { nonce, incarnation }
        }
        _ => Standing::Suspect(nonce),
    }
}

impl ShardCopy {
    pub fn is_current(&self) -> bool {
        self.standing.is_current()
    }

    /// The incarnations in the whole log, committed or not.
    pub(super) fn incarnations(&self) -> &Incarnations {
        self.leadership
            .as_ref()
            .map_or_else(|| self.disk.incarnations(), |leadership| &leadership.incarnations)
    }

    /// Appends a barrier that names a process, and returns its index.
    pub(super) fn record_process(&mut self, node: NodeId, nonce: u64) -> u64 {
        let process = Process { node, nonce };
        let index = self.append(KIND_INCARNATION, process.encode());
        let position = self.position(index);
        if let Some(leadership) = &mut self.leadership {
            leadership.incarnations.add(position, process);
        }
        index
    }

    /// A leader passes a barrier like any other member.
    pub(super) fn record_leader(&mut self, node: &mut Node) {
        if self.is_current() && !self.incarnations().judge(self.me, self.standing).is_current() {
            self.lose_incarnation(node);
        }
        if !self.is_current() && self.leadership.as_ref().is_some_and(|lead| lead.barrier.is_none()) {
            let barrier = self.record_process(self.me, self.standing.nonce());
            self.leadership.iter_mut().for_each(|leadership| leadership.barrier = Some(barrier));
        }
    }

    /// Another process with this key has been recorded since this one.
    pub(super) fn lose_incarnation(&mut self, node: &mut Node) {
        tracing::debug!(group = %self.id, "another process has had this node's incarnation");
        self.leadership.iter_mut().for_each(|leadership| leadership.barrier = None);
        self.take_standing(Standing::Suspect(node.random.random()), node);
    }

    /// The copy holds a committed barrier that was appended for `incarnation`'s nonce.
    pub(super) fn pass_barrier(&mut self, node: &mut Node, incarnation: Incarnation) {
        match self.standing {
            Standing::Current(_) => {}
            _ if incarnation.nonce != self.standing.nonce() => {}
            // It must not call itself a bad disk again after a power cut, so it first records that it has refilled.
            Standing::Refilling(_) => {
                self.disk.refilled_at = Some(incarnation);
                if self.disk.recorded.refilling {
                    self.disk.record().refilling = false;
                }
            }
            _ => self.take_standing(Standing::Current(incarnation), node),
        }
    }

    pub(super) fn take_standing(&mut self, standing: Standing, node: &mut Node) {
        self.standing = standing;
        self.advance_watermark(node);
        self.report_to_leader(node);
    }

    /// Never written for a suspect. Otherwise a bad disk would pass on its second start.
    pub(super) fn advance_watermark(&mut self, node: &mut Node) {
        let result = if self.standing.is_vouched_for() {
            node.watermarks.write(&self.proof())
        } else {
            node.watermarks.erase(self.id)
        };
        if let Err(error) = result {
            self.end = Some(End::Failed(format!("the watermark could not be written: {error}")));
        }
    }

    /// Gives up being current, and returns the note that may then be fsynced. The copy must send nothing more.
    ///
    /// A backup will hold the note too, so its incarnation must be used for nothing that the note does not cover.
    pub fn stop_cleanly(&mut self, node: &mut Node) -> Option<Proof> {
        let Standing::Current(incarnation) = self.standing else { return None };
        // A smaller group gains nothing from a note, and a full disk could not take a new incarnation.
        if self.end.is_some() || self.membership.voters.len() < SWARM_MEMBERS_MIN || node.peers.disk_full {
            return None;
        }
        self.standing = Standing::Resumed { nonce: node.random.random(), incarnation: incarnation.position };
        self.advance_watermark(node);
        self.end.is_none().then(|| self.proof())
    }

    fn proof(&self) -> Proof {
        Proof { identity: self.disk.recorded.identity, standing: self.standing, mark: self.disk.durable }
    }
}
