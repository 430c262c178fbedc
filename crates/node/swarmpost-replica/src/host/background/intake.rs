//! Taking in other members' copies no faster than this node's disk can spare.
//!
//! Their frames wait here, which to a group is the same as a slow link. The credit that senders get keeps that wait short.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swarmpost_base::{Moment, NodeId};
use swarmpost_disk::Pace;

use super::Step;
use crate::GroupId;
use crate::group::{ShardCopy, WINDOW_BYTES};
use crate::wire::{Header, Note};

/// Each sender's credit is what the disk takes in this time. That covers a round trip, and a swarm's senders together do not stall.
const CREDIT_TIME: Duration = Duration::from_millis(250);
/// Senders that keep to their windows stay far below this. Past it frames are dropped, and sent again.
const WAITING_BYTES_MAX: u64 = 16 * WINDOW_BYTES as u64;

pub struct Intake {
    pace: Pace,
    rests_until: Moment,
    waiting: VecDeque<Frame>,
    /// What may be taken beyond the pace, by the senders' word.
    unpaced_bytes: u64,
    /// The frames that are written and not yet fsynced, each with all that was unsynced once it was.
    steps: VecDeque<(Step, u64)>,
}

pub struct Frame {
    pub from: NodeId,
    pub header: Header,
    pub notes: Vec<Note>,
    pub bytes: u64,
}

impl Default for Intake {
    fn default() -> Self {
        let (waiting, steps) = Default::default();
        Self { pace: Pace::BULK, rests_until: Moment::default(), waiting, unpaced_bytes: 0, steps }
    }
}

impl Intake {
    pub fn push(&mut self, frame: Frame) {
        if self.waiting.iter().map(|frame| frame.bytes).sum::<u64>() < WAITING_BYTES_MAX {
            self.unpaced_bytes += u64::from(frame.header.unpaced) << 10;
            self.waiting.push_back(frame);
        }
    }

    pub fn credit_bytes(&self) -> usize {
        (self.pace.bytes_in(CREDIT_TIME) as usize).min(WINDOW_BYTES)
    }

    /// The frames that may be written now. Call [`Intake::note_written`] once they have been.
    pub fn take(&mut self, now: Moment, groups: &BTreeMap<GroupId, ShardCopy>) -> Vec<Frame> {
        while let Some((step, load)) = self.steps.pop_front_if(|(step, _)| step.is_over(groups)) {
            self.rests_until = now + self.pace.note_step(load, now - step.began);
        }
        let (mut taken, mut load) = (Vec::new(), self.unsynced_bytes());
        let room = if now < self.rests_until { 0 } else { self.pace.step_bytes() };
        // A step is rounded to the nearest whole frame.
        while let Some(frame) = self.waiting.pop_front_if(|frame| {
            self.unpaced_bytes > 0 || (room > 0 && (load == 0 || load + frame.bytes / 2 <= room))
        }) {
            self.unpaced_bytes = self.unpaced_bytes.saturating_sub(frame.bytes);
            load += frame.bytes;
            taken.push(frame);
        }
        if self.waiting.is_empty() {
            self.unpaced_bytes = 0;
        }
        if !taken.is_empty() {
            let notes = taken.iter().flat_map(|frame| &frame.notes);
            let awaited = notes.map(|note| (note.group, Default::default())).collect();
            let bytes = taken.iter().map(|frame| frame.bytes).sum();
            self.steps.push_back((Step { began: now, bytes, awaited }, load));
        }
        taken
    }

    /// Notes which fsyncs the frames just taken await. Those that changed no log say nothing of the disk.
    pub fn note_written(&mut self, groups: &BTreeMap<GroupId, ShardCopy>) {
        for (id, ticket) in self.steps.back_mut().into_iter().flat_map(|(step, _)| &mut step.awaited) {
            *ticket = groups.get(id).map(|group| group.log().issued()).unwrap_or_default();
        }
        self.steps.pop_back_if(|(step, _)| step.is_over(groups));
    }

    /// When it can next take something, unless that depends on an fsync.
    pub fn due(&self, now: Moment) -> Moment {
        let awaits_fsync = !self.steps.is_empty() && now >= self.rests_until;
        if self.waiting.is_empty() || awaits_fsync { Moment(u64::MAX) } else { self.rests_until.max(now) }
    }

    fn unsynced_bytes(&self) -> u64 {
        self.steps.iter().map(|(step, _)| step.bytes).sum()
    }
}
