//! How a copy's standing changes: at a start, on passing its seat, on losing it, and at a clean stop.

use rand::RngExt;
use swarmpost_base::{NodeId, limits::SWARM_MEMBERS_MIN};
use swarmpost_log::Log;

use super::{End, Group};
use crate::KIND_SEAT;
use crate::node::Node;
use crate::recorded::Recorded;
use crate::rule::Standing;
use crate::seats::{Seat, Seating, Seats};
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
        (None, Some(note @ Proof { standing: Standing::Resumed { seat, .. }, .. })) if is_met(&note) => {
            Standing::Clean { nonce, seat }
        }
        _ => Standing::Suspect(nonce),
    }
}

impl Group {
    pub fn is_current(&self) -> bool {
        self.standing.is_current()
    }

    /// The seats in the whole log, committed or not.
    pub(super) fn seats(&self) -> &Seats {
        self.leadership.as_ref().map_or_else(|| self.disk.seats(), |leadership| &leadership.seats)
    }

    /// Appends a barrier that names a process, and returns its index.
    pub(super) fn seat(&mut self, node: NodeId, nonce: u64) -> u64 {
        let seating = Seating { node, nonce };
        let index = self.append(KIND_SEAT, seating.encode());
        let position = self.position(index);
        if let Some(leadership) = &mut self.leadership {
            leadership.seats.add(position, seating);
        }
        index
    }

    /// A leader passes a barrier like any other member.
    pub(super) fn seat_leader(&mut self, node: &mut Node) {
        if self.is_current() && !self.seats().judge(self.me, self.standing).is_current() {
            self.lose_seat(node);
        }
        if !self.is_current() && self.leadership.as_ref().is_some_and(|lead| lead.barrier.is_none()) {
            let barrier = self.seat(self.me, self.standing.nonce());
            self.leadership.iter_mut().for_each(|leadership| leadership.barrier = Some(barrier));
        }
    }

    /// Another process with this key has been seated since this one.
    pub(super) fn lose_seat(&mut self, node: &mut Node) {
        tracing::debug!(group = %self.id, "another process has had this node's seat");
        self.leadership.iter_mut().for_each(|leadership| leadership.barrier = None);
        self.take_standing(Standing::Suspect(node.random.random()), node);
    }

    /// The copy holds a committed barrier that was appended for `seat`'s nonce.
    pub(super) fn pass_barrier(&mut self, node: &mut Node, seat: Seat) {
        match self.standing {
            Standing::Current(_) => {}
            _ if seat.nonce != self.standing.nonce() => {}
            // It must not call itself a bad disk again after a power cut, so it first records that it has refilled.
            Standing::Refilling(_) => {
                self.disk.refilled_at = Some(seat);
                if self.disk.recorded.refilling {
                    self.disk.record().refilling = false;
                }
            }
            _ => self.take_standing(Standing::Current(seat), node),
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
    /// A backup will hold the note too, so its seat must be used for nothing that the note does not cover.
    pub fn stop_cleanly(&mut self, node: &mut Node) -> Option<Proof> {
        let Standing::Current(seat) = self.standing else { return None };
        // A smaller group gains nothing from a note, and a full disk could not take a new seat.
        if self.end.is_some() || self.membership.voters.len() < SWARM_MEMBERS_MIN || node.peers.disk_full {
            return None;
        }
        self.standing = Standing::Resumed { nonce: node.random.random(), seat: seat.position };
        self.advance_watermark(node);
        self.end.is_none().then(|| self.proof())
    }

    fn proof(&self) -> Proof {
        Proof { identity: self.disk.recorded.identity, standing: self.standing, mark: self.disk.durable }
    }
}
