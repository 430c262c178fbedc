//! Reading every log through, over and over, so that damage is found before a reader meets it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::Moment;
use swarmpost_disk::Pace;
use swarmpost_service::{Action, JobId};

use crate::group::ShardCopy;
use crate::node::Node;
use crate::peers::next_tick;
use crate::{GroupId, Io};

/// The most logs that one step looks at.
const STEP_GROUPS_MAX: usize = 8;
/// The first pass starts this long after the node does.
const FIRST_PASS: Duration = Duration::from_secs(10);
/// Later passes start no oftener than this.
const PASS_PERIOD: Duration = Duration::from_secs(60);
/// How often every file is looked at. A copy acts on that within a second more.
const SURVEY_PERIOD: Duration = Duration::from_secs(6);

pub struct Scrub {
    next_pass_at: Option<Moment>,
    /// The groups that the pass has yet to finish. They take turns.
    unfinished: VecDeque<GroupId>,
    pace: Pace,
    rests_until: Moment,
    /// The running step, when it began, and the groups that it may read.
    step: Option<(JobId, Moment, Vec<GroupId>)>,
    /// When the present pass began, and how many have. A process's first may only finish that of the last.
    began: (Moment, u32),
    /// Every entry has been read or written since then. Silent damage can be no older.
    pub whole_since: Option<Moment>,
    survey: Option<JobId>,
    next_survey_at: Option<Moment>,
}

impl Default for Scrub {
    fn default() -> Self {
        Self {
            next_pass_at: None,
            unfinished: VecDeque::new(),
            pace: Pace::SCRUB,
            rests_until: Moment::default(),
            step: None,
            began: Default::default(),
            whole_since: None,
            survey: None,
            next_survey_at: None,
        }
    }
}

impl Scrub {
    /// Starts the jobs that are due, and returns when the next step is. Its other timers can wait for a tick.
    pub fn run(&mut self, groups: &mut BTreeMap<GroupId, ShardCopy>, io: &mut Io<'_>) -> Moment {
        let now = io.now.moment;
        if self.survey.is_none() && now >= *self.next_survey_at.get_or_insert(now + SURVEY_PERIOD) {
            let surveys = Vec::from_iter(groups.values().map(|group| group.log().survey()));
            self.survey = Some(start(io, move || surveys.into_iter().for_each(|survey| survey())));
            self.next_survey_at = Some(now + SURVEY_PERIOD);
        }
        if self.step.is_none() && now >= self.rests_until {
            if self.unfinished.is_empty() && now >= *self.next_pass_at.get_or_insert(now + FIRST_PASS) {
                (self.unfinished, self.next_pass_at) =
                    (groups.keys().copied().collect(), Some(now + PASS_PERIOD));
                self.began = (now, self.began.1.saturating_add(1));
            }
            self.step = (!self.unfinished.is_empty()).then(|| self.begin_step(groups, io));
        }
        if self.step.is_some() || self.unfinished.is_empty() { Moment(u64::MAX) } else { self.rests_until }
    }

    fn begin_step(
        &mut self,
        groups: &mut BTreeMap<GroupId, ShardCopy>,
        io: &mut Io<'_>,
    ) -> (JobId, Moment, Vec<GroupId>) {
        let (mut chosen, mut reads, mut room) = (Vec::new(), Vec::new(), self.pace.step_bytes());
        while room > 0
            && chosen.len() < STEP_GROUPS_MAX
            && let Some(id) = self.unfinished.pop_front()
        {
            let Some(group) = groups.get_mut(&id) else { continue };
            reads.push(group.begin_scrub(room));
            room = room.saturating_sub(group.log().size_bytes());
            chosen.push(id);
        }
        (start(io, move || reads.into_iter().for_each(|read| read())), io.now.moment, chosen)
    }

    pub fn owns(&self, job: JobId) -> bool {
        self.survey == Some(job) || self.step.as_ref().is_some_and(|(own, ..)| *own == job)
    }

    /// Takes in what one of its jobs has found, and returns the groups that were read.
    pub fn job_done(
        &mut self,
        node: &mut Node,
        groups: &mut BTreeMap<GroupId, ShardCopy>,
        job: JobId,
    ) -> Vec<GroupId> {
        self.survey.take_if(|own| *own == job);
        let Some((_, began, chosen)) = self.step.take_if(|(own, ..)| *own == job) else { return Vec::new() };
        let mut bytes = 0;
        for id in &chosen {
            let scrubbed = groups.get_mut(id).and_then(ShardCopy::end_scrub);
            bytes += scrubbed.map_or(0, |scrubbed| scrubbed.bytes);
            self.unfinished.extend(scrubbed.is_none_or(|scrubbed| !scrubbed.finished).then_some(*id));
        }
        // A fast disk gets one step a tick, which is 1 MiB a second.
        self.rests_until = next_tick(began).max(node.now + self.pace.note_step(bytes, node.now - began));
        if let (began, 2..) = self.began
            && self.unfinished.is_empty()
        {
            self.whole_since = Some(began);
        }
        node.totals.scrubbed_bytes += bytes;
        chosen
    }
}

fn start(io: &mut Io<'_>, work: impl FnOnce() + Send + 'static) -> JobId {
    io.last_job.0 += 1;
    let job = move || {
        work();
        Ok(Bytes::new())
    };
    io.out.push(Action::Job(*io.last_job, Box::new(job)));
    *io.last_job
}
