//! A log of release 0.1.0 names no network, and its indexes and terms may be those of any other. So it is compared with
//! the other members' logs before it is named. Until then it is not written, and takes part in nothing else.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::{Moment, NodeId};
use swarmpost_log::Entry;

use super::{End, ShardCopy};
use crate::KIND_DATA;
use crate::node::Node;
use crate::wire::{Body, Note, Position, Sample};

const SAMPLE_ENTRIES: usize = 32;
/// The most entries that the owner is shown.
const VETTED_ENTRIES_MAX: usize = 256;
/// Shorter entries, such as settings, may be the same in two networks.
const TELLING_BYTES_MIN: usize = 32;
/// A group that has had a leader for this long, and has not cleared this log, refills it.
const LED_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Trial {
    verdicts: BTreeMap<NodeId, Verdict>,
    /// Whether the owner has recognised an entry, once it has looked.
    is_recognised: Option<bool>,
    led_since: Option<Moment>,
}

/// What one other member's log shows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Same,
    Differs,
    Nothing,
}

impl ShardCopy {
    pub fn begin_trial(&mut self, _: &mut Node) {
        self.trial = Some(Trial::default());
    }

    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    /// Only this can tell a foreign log from the one good copy, where the other members have nothing to compare with.
    pub fn vet(&mut self, belongs: impl Fn(&[u8]) -> Option<bool>) {
        if self.trial.as_ref().is_none_or(|trial| trial.is_recognised.is_some()) {
            return;
        }
        let entries =
            self.back_from(u64::MAX).take(VETTED_ENTRIES_MAX).filter(|entry| entry.kind == KIND_DATA);
        let findings: Vec<_> = entries.filter_map(|entry| belongs(&entry.data)).collect();
        if findings.contains(&false) {
            self.set_aside_as_foreign();
        }
        self.trial.iter_mut().for_each(|trial| trial.is_recognised = Some(!findings.is_empty()));
    }

    /// Takes a note that is about samples, or that comes during a trial. Any other is handed back.
    pub(super) fn receive_for_trial(&mut self, node: &mut Node, from: NodeId, note: Note) -> Option<Note> {
        match note.body {
            Body::AskSample { through } => self.send(node, from, Body::Sample(Some(self.sample(through)))),
            _ if !self.is_on_trial() => return Some(note),
            Body::Sample(sample) => {
                let verdict = sample.map_or(Verdict::Nothing, |sample| self.compare(&sample));
                self.trial.as_mut()?.verdicts.insert(from, verdict);
            }
            Body::Heartbeat(_) if note.standing.is_current() => {
                _ = self.trial.as_mut()?.led_since.get_or_insert(node.now)
            }
            _ => {}
        }
        None
    }

    /// Ends the trial once those who have yet to answer could not change its outcome.
    pub(super) fn tick_trial(&mut self, node: &mut Node) {
        let (Some(trial), unheard) = (&self.trial, self.unheard_witnesses(node)) else { return };
        let count = |wanted| trial.verdicts.values().filter(|verdict| **verdict == wanted).count();
        let (same, different) = (1 + count(Verdict::Same), count(Verdict::Differs));
        if same >= different + unheard.len() {
            self.trial = None;
            self.name_log(node);
            self.lose_leader(node);
        } else if different > same + unheard.len()
            || trial.led_since.is_some_and(|since| node.now - since >= LED_MAX)
        {
            self.set_aside_as_foreign();
        } else {
            unheard
                .into_iter()
                .for_each(|id| self.send(node, id, Body::AskSample { through: self.last_index() }));
        }
    }

    /// The members that a trial still waits for. A foreign log's own list of them means nothing.
    pub(super) fn unheard_witnesses(&self, node: &Node) -> Vec<NodeId> {
        let members = if self.plan.holders.is_empty() { self.others() } else { self.plan.holders.clone() };
        let is_unheard =
            |id: &NodeId| self.trial.as_ref().is_some_and(|trial| !trial.verdicts.contains_key(id));
        members.into_iter().filter(|id| *id != self.me && !node.lost.contains(id) && is_unheard(id)).collect()
    }

    fn set_aside_as_foreign(&mut self) {
        self.end = Some(End::SetAside("it names no network, and does not match this one's logs".into()));
    }

    /// The entries that can be read, from `index` backwards.
    fn back_from(&self, index: u64) -> impl Iterator<Item = Entry> {
        let log = self.log();
        (log.first_index()..=index.min(log.last_index())).rev().filter_map(|index| log.entry(index).ok())
    }

    fn sample(&self, through: u64) -> Sample {
        let describe = |entry: Entry| (Position { index: entry.index, term: entry.term }, hash(&entry));
        let entries = self.back_from(through).take(SAMPLE_ENTRIES).map(describe).collect();
        Sample { last: self.last_index(), commit: self.commit_position(), entries }
    }

    /// Within one network, an index and a term name one entry, and committed entries have one term.
    fn compare(&self, sample: &Sample) -> Verdict {
        let is_recognised = self.trial.as_ref().and_then(|trial| trial.is_recognised);
        // This log would replace that one, with nothing to show for it.
        if sample.last < self.log().snapshot().index && is_recognised != Some(true) {
            return Verdict::Differs;
        }
        // It has only its terms to show. A stored commit index lags, so uncommitted ones count too.
        let has_no_mail = is_recognised == Some(false);
        let mut verdict = Verdict::Nothing;
        for (position, theirs) in &sample.entries {
            let own = self.log().entry(position.index).ok().filter(|entry| entry.term == position.term);
            match own {
                None if position.index <= sample.commit.index && self.contradicts(*position) => {
                    return Verdict::Differs;
                }
                None if has_no_mail && self.log().entry(position.index).is_ok() => return Verdict::Differs,
                Some(entry) if hash(&entry) != *theirs => return Verdict::Differs,
                Some(entry) if has_no_mail && entry.index == self.last_index() => verdict = Verdict::Same,
                Some(entry) if entry.kind == KIND_DATA && entry.data.len() >= TELLING_BYTES_MIN => {
                    verdict = Verdict::Same
                }
                _ => {}
            }
        }
        verdict
    }
}

fn hash(entry: &Entry) -> [u8; 32] {
    blake3::hash(&entry.data).into()
}
