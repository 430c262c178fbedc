//! Work that all groups share at a set pace: copies to other members, and the scrub.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_service::{Action, JobId};

use crate::group::{Allowance, ShardCopy, Turn};
use crate::node::Node;
use crate::{GroupId, Io};

/// Unused pace is saved up for no longer than this.
const BURST: Duration = Duration::from_millis(100);
/// While readers want the disk, a new member's copy reads one frame in this time.
const COPY_REST: Duration = Duration::from_millis(500);
/// While readers or copies want the disk, the scrub takes one step in this time.
const SCRUB_REST: Duration = Duration::from_secs(4);
/// The scrub reads this much at each tick: 1 MiB a second.
const SCRUB_STEP_BYTES: u64 = 256 * 1024;
/// The most logs that it looks at in one tick.
const SCRUB_STEP_GROUPS: usize = 8;
/// The first pass starts this long after the node does.
const FIRST_SCRUB: Duration = Duration::from_secs(10);
/// Later passes start no oftener than this.
const SCRUB_PERIOD: Duration = Duration::from_secs(60);

/// Paces all of a node's copies together.
pub struct Copier {
    pub bytes_per_second: u64,
    /// The groups that may be sending one.
    pub groups: BTreeSet<GroupId>,
    allowance: Allowance,
    refilled_at: Moment,
    /// The job that has each of [`Allowance::turns`].
    jobs: [Option<JobId>; 2],
    paced_read_at: Moment,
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
        }
    }
}

impl Copier {
    /// Says whether the job was a copy's.
    pub fn job_done(&mut self, job: JobId) -> bool {
        self.jobs.iter_mut().any(|own| own.take_if(|own| *own == job).is_some())
    }

    pub fn is_reading(&self) -> bool {
        self.jobs.iter().any(Option::is_some)
    }

    /// Sends what may be sent, lowest group first so that groups finish one by one. Returns when the pace allows more.
    pub fn pump(
        &mut self,
        node: &mut Node,
        groups: &mut BTreeMap<GroupId, ShardCopy>,
        io: &mut Io<'_>,
        readers_wait: bool,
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
        if readers_wait && node.now - self.paced_read_at < COPY_REST {
            self.allowance.turns[1] = Turn::Withheld;
        }
        let mut is_held_back = false;
        for id in &self.groups {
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
        if is_held_back { node.now + debt + BURST / 20 } else { Moment(u64::MAX) }
    }
}

/// Reads every log through, over and over, so that damage is found before a reader meets it.
#[derive(Default)]
pub struct Scrub {
    next_pass_at: Option<Moment>,
    /// The groups that the pass has yet to finish. They take turns.
    unfinished: VecDeque<GroupId>,
    stepped_at: Moment,
    /// When the present pass began, and how many have. A process's first may only finish that of the last.
    began: (Moment, u32),
    /// Every entry has been read or written since then. Silent damage can be no older.
    pub whole_since: Option<Moment>,
}

impl Scrub {
    /// Does one tick's reading, and returns the groups that it read.
    pub fn step(
        &mut self,
        node: &mut Node,
        groups: &mut BTreeMap<GroupId, ShardCopy>,
        disk_is_wanted: bool,
    ) -> Vec<GroupId> {
        if disk_is_wanted && node.now - self.stepped_at < SCRUB_REST {
            return Vec::new();
        }
        self.stepped_at = node.now;
        if self.unfinished.is_empty() && node.now >= *self.next_pass_at.get_or_insert(node.now + FIRST_SCRUB)
        {
            (self.unfinished, self.next_pass_at) =
                (groups.keys().copied().collect(), Some(node.now + SCRUB_PERIOD));
            self.began = (node.now, self.began.1.saturating_add(1));
        }
        let (mut read, mut bytes) = (Vec::new(), 0);
        while bytes < SCRUB_STEP_BYTES
            && read.len() < SCRUB_STEP_GROUPS
            && let Some(id) = self.unfinished.pop_front()
        {
            let Some(group) = groups.get_mut(&id) else { continue };
            let scrubbed = group.scrub(SCRUB_STEP_BYTES - bytes);
            bytes += scrubbed.bytes;
            read.push(id);
            self.unfinished.extend((!scrubbed.finished).then_some(id));
        }
        if let (began, 2..) = self.began
            && self.unfinished.is_empty()
        {
            self.whole_since = Some(began);
        }
        node.totals.scrubbed_bytes += bytes;
        read
    }
}
