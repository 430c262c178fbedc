//! Sending copies to other members.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_disk::Pace;
use swarmpost_service::{Action, JobId};

use crate::group::{Allowance, ShardCopy, Turn};
use crate::node::Node;
use crate::{GroupId, Io};

/// Unused pace is saved up for no longer than this.
const BURST: Duration = Duration::from_millis(100);

/// Paces all of a node's copies together, by the map's budget and by its own disk.
pub struct Copier {
    pub bytes_per_second: u64,
    /// The groups that may be sending one.
    pub groups: BTreeSet<GroupId>,
    allowance: Allowance,
    refilled_at: Moment,
    /// The job that has each of [`Allowance::turns`].
    jobs: [Option<JobId>; 2],
    /// When the last read for a new member began.
    paced_read_at: Moment,
    pace: Pace,
    rests_until: Moment,
}

impl Default for Copier {
    fn default() -> Self {
        Self {
            bytes_per_second: 32 << 20,
            groups: BTreeSet::new(),
            allowance: Allowance::default(),
            refilled_at: Moment::default(),
            jobs: [None; 2],
            paced_read_at: Moment::default(),
            pace: Pace::SENDING,
            rests_until: Moment::default(),
        }
    }
}

impl Copier {
    /// Says whether the job was a copy's.
    pub fn job_done(&mut self, now: Moment, job: JobId) -> bool {
        if self.jobs[1] == Some(job) {
            // One frame is the smallest step.
            self.rests_until = now + self.pace.note_step(0, now - self.paced_read_at);
        }
        self.jobs.iter_mut().any(|own| own.take_if(|own| *own == job).is_some())
    }

    /// Sends what may be sent, and returns when the pace allows more.
    ///
    /// Groups that save no mail come first, and then the lowest, so that groups finish one by one.
    pub fn pump(
        &mut self,
        node: &mut Node,
        groups: &mut BTreeMap<GroupId, ShardCopy>,
        io: &mut Io<'_>,
    ) -> Moment {
        self.groups.retain(|id| groups.get(id).is_some_and(ShardCopy::is_copying));
        if self.groups.is_empty() {
            return Moment(u64::MAX);
        }
        let bytes_in = |time: Duration| (time.as_secs_f64() * self.bytes_per_second as f64) as i64;
        let earned = bytes_in(node.now - self.refilled_at);
        if earned > 0 {
            self.allowance.paced_bytes =
                self.allowance.paced_bytes.saturating_add(earned).min(bytes_in(BURST).max(1));
            self.refilled_at = node.now;
        }
        self.allowance.in_flight.clear();
        self.groups.iter().for_each(|id| groups[id].count_in_flight(&mut self.allowance));
        self.allowance.turns =
            self.jobs.map(|job| if job.is_none() { Turn::Offered } else { Turn::Withheld });
        self.allowance.is_resting = node.now < self.rests_until;
        let mut is_held_back = false;
        let mut in_turn = Vec::from_iter(&self.groups);
        in_turn.sort_by_cached_key(|id| !groups[id].is_at_a_standstill(node));
        for id in in_turn {
            is_held_back |=
                groups.get_mut(id).is_some_and(|group| group.pump_copies(node, &mut self.allowance));
        }
        if matches!(self.allowance.turns[1], Turn::Taken(_)) {
            self.paced_read_at = node.now;
        }
        for (turn, job) in std::mem::take(&mut self.allowance.turns).into_iter().zip(&mut self.jobs) {
            if let Turn::Taken(read) = turn {
                io.last_job.0 += 1;
                io.out.push(Action::Job(*job.insert(*io.last_job), read));
            }
        }
        let debt = Duration::from_secs_f64(
            self.allowance.paced_bytes.min(0).unsigned_abs() as f64 / self.bytes_per_second as f64,
        );
        if is_held_back { self.rests_until.max(node.now + debt + BURST / 20) } else { Moment(u64::MAX) }
    }
}
