//! The end of a log that a leader from after a cold start overwrites.
//!
//! A commit index reaches the disk late. So if the others were restored from a backup, that end may be saved mail.

use std::time::Duration;

use rand::RngExt;
use swarmpost_base::Moment;
use swarmpost_log::{Entry, HardState, Snapshot};
use swarmpost_service::Running;

use super::ShardCopy;
use crate::node::Node;
use crate::wire::Position;
use crate::{Io, KIND_DATA, SetAside};

/// The pause before a copy that the disk did not take is tried again.
const REST: Duration = Duration::from_secs(2);

/// All that it takes to make a log of them.
pub struct Overwritten {
    pub before: Snapshot,
    pub state: HardState,
    pub entries: Vec<Entry>,
}

/// The copying out of the entries from index `first` to `last`.
pub struct Rescue {
    first: u64,
    last: Position,
    stage: Stage,
}

enum Stage {
    Due(Overwritten),
    Writing(Running<bool>),
    Failed { until: Moment },
    Done,
}

impl ShardCopy {
    /// Whether the leader of `term` may put these entries after `previous`. What they would overwrite must first be fsynced
    /// elsewhere, and the leader sends them again. The copy stays a voter.
    pub(super) fn may_overwrite(
        &mut self,
        node: &Node,
        (term, previous): (u64, Position),
        mut entries: impl Iterator<Item = Position>,
    ) -> bool {
        if term < self.raft.term
            || self.term_at(previous.index) != Some(previous.term)
            || !self.has_missed_cold_start(node, Position { term, ..previous })
        {
            return true;
        }
        let is_other = |it: &Position| self.term_at(it.index).is_some_and(|term| term != it.term);
        let Some(Position { index: first, .. }) = entries.find(is_other) else { return true };
        let (log, last) = (self.log(), self.position(self.log().last_index()));
        match self.rescue.as_ref().filter(|it| it.first <= first && it.last == last).map(|it| &it.stage) {
            Some(Stage::Done) => return true,
            Some(Stage::Failed { until }) if node.now >= *until => {}
            Some(_) => return false,
            None => {}
        }
        let entries = Vec::from_iter((first..=last.index).map_while(|index| log.entry(index).ok()));
        if entries.iter().all(|entry| entry.kind != KIND_DATA) {
            return true;
        }
        let Position { index, term } = self.position(first - 1);
        let state =
            HardState { commit: index, extra: self.disk.recorded.encode(), ..log.hard_state().clone() };
        let before = Snapshot { index, term, data: Default::default() };
        self.rescue = Some(Rescue { first, last, stage: Stage::Due(Overwritten { before, state, entries }) });
        false
    }

    /// Starts the job that is due, or takes its outcome.
    pub fn copy_end_out(&mut self, node: &mut Node, folder: &SetAside, io: &mut Io<'_>) {
        let Some(mut rescue) = self.rescue.take() else { return };
        rescue.stage = match rescue.stage {
            Stage::Due(end) => {
                let (folder, group, salt) = (folder.clone(), self.id, node.random.random());
                Stage::Writing(Running::start(io.last_job, io.out, move || {
                    let result = folder.keep_end(group, end, salt);
                    result
                        .inspect_err(
                            |error| tracing::debug!(%group, %error, "could not set aside the end of a log"),
                        )
                        .is_ok()
                }))
            }
            Stage::Writing(mut job) => match job.take() {
                None => Stage::Writing(job),
                Some(false) => Stage::Failed { until: node.now + REST },
                Some(true) => {
                    self.report_to_leader(node);
                    Stage::Done
                }
            },
            stage => stage,
        };
        self.rescue = Some(rescue);
    }
}
