//! Proof for new readers, by one round trip to the nearest voters. `docs/design/replication.md` says why it is safe.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swarmpost_base::{Moment, NodeId};

use super::ShardCopy;
use crate::node::Node;
use crate::rule::{self, Standing};
use crate::wire::{Body, Position};
use crate::{KIND_DATA, READ_FRESHNESS, ReadIndex};

/// Set in the ID of a question that a reader waits for.
pub const URGENT: u64 = 1 << 63;
/// The leader is asked once a headcount has taken this much longer than the longest round trip to a voter.
const PATIENCE: Duration = Duration::from_millis(50);
/// No reader looks through more entries than this. A shard with more under way asks its leader.
const PASSED_ENTRIES_MAX: u64 = 32;

/// One copy's headcounts.
pub struct Headcounts {
    /// Starts at random, so that no answer to an earlier process is taken for one to this.
    last_id: u64,
    /// Oldest first.
    open: VecDeque<Headcount>,
    /// When it was asked for, all that had been committed was in this log, and nothing past its index.
    pub proof: Option<ReadIndex>,
    /// Whether a reader waits for the next one.
    pub is_wanted: bool,
    /// One has failed or is overdue, so the leader is asked until then.
    rests_until: Moment,
}

struct Headcount {
    id: u64,
    asked_at: Moment,
    /// `None` once the leader has been asked too. Late answers may still come before its own.
    overdue_at: Option<Moment>,
    /// Each voter's standing and last entry, as they were at some time after `asked_at`. The term is 0 if it was not told.
    answers: BTreeMap<NodeId, (Standing, Position)>,
}

impl Headcounts {
    pub fn new(last_id: u64) -> Self {
        Self { last_id, open: VecDeque::new(), proof: None, is_wanted: false, rests_until: Moment::default() }
    }

    pub fn is_open_since(&self, since: Moment) -> bool {
        self.open.back().is_some_and(|count| count.asked_at >= since && count.overdue_at.is_some())
    }
}

impl ShardCopy {
    pub fn wants_headcount(&self) -> bool {
        self.headcounts.is_wanted
    }

    /// When to flush, so that the leader is asked instead.
    pub fn headcount_overdue_at(&self) -> Option<Moment> {
        self.headcounts.open.iter().find_map(|count| count.overdue_at)
    }

    /// Asks the voters, or the leader if their word is unlikely to do. Returns how long they should take.
    pub fn start_headcount(&mut self, node: &mut Node) -> Duration {
        let (now, committed) = (node.now, self.committed());
        self.headcounts.is_wanted = false;
        self.headcounts.open.retain(|count| now - count.asked_at <= READ_FRESHNESS);
        let is_likely = now >= self.headcounts.rests_until
            && self.last_index() <= committed + PASSED_ENTRIES_MAX / 4
            && self.has_voters_of(committed)
            && self.leader().is_some()
            && now - self.peer_checks.led_at < READ_FRESHNESS / 2;
        let Some(asked) = self.nearest_majority(node, None).filter(|_| is_likely) else {
            self.reads.ask_leader();
            return Duration::ZERO;
        };
        self.headcounts.last_id = self.headcounts.last_id.wrapping_add(1);
        let (id, overdue_at) = (self.headcounts.last_id | URGENT, now + self.round_trip(node) + PATIENCE);
        let answers = [(self.me, (self.standing, self.last_storable()))].into();
        self.headcounts.open.push_back(Headcount {
            id,
            asked_at: now,
            overdue_at: Some(overdue_at),
            answers,
        });
        asked.iter().for_each(|&voter| self.send(node, voter, Body::AskLast { id }));
        node.peers.round_trip(asked.into_iter())
    }

    /// The nearest live voters that make a majority with this one, beginning with `first`.
    pub(super) fn nearest_majority(&self, node: &Node, first: Option<NodeId>) -> Option<Vec<NodeId>> {
        let others =
            self.membership.all_voters().filter(|&voter| voter != self.me && node.is_live(node.now, voter));
        let mut voters = Vec::from_iter(others);
        voters
            .sort_by_cached_key(|&voter| (Some(voter) != first, node.peers.round_trip([voter].into_iter())));
        let needed = (0..=voters.len()).find(|&count| {
            rule::is_majority(&self.membership, |voter| voter == self.me || voters[..count].contains(&voter))
        })?;
        voters.truncate(needed);
        Some(voters)
    }

    pub(super) fn on_headcount_answer(
        &mut self,
        node: &Node,
        from: NodeId,
        id: u64,
        said: (Standing, Position),
    ) {
        let Some(count) = self.headcounts.open.iter_mut().find(|count| count.id == id) else { return };
        count.answers.insert(from, said);
        if self.is_recorded(from, said.0) {
            self.weigh_headcounts(node)
        } else {
            self.give_headcounts_up(node)
        }
    }

    /// Called again as the log grows, since a voter may name an entry that is still on its way here.
    pub(super) fn weigh_headcounts(&mut self, node: &Node) {
        let mut newest_first = self.headcounts.open.iter().enumerate().rev();
        if let Some((place, proof)) =
            newest_first.find_map(|(place, count)| Some((place, self.proof_by(count)?)))
        {
            (self.headcounts.proof, self.headcounts.rests_until) = (Some(proof), node.now);
            self.headcounts.open.drain(..=place);
            self.reads.changes += 1;
        }
        if self.headcount_overdue_at().is_some_and(|overdue_at| node.now >= overdue_at) {
            self.give_headcounts_up(node);
        }
    }

    fn proof_by(&self, count: &Headcount) -> Option<ReadIndex> {
        let committed = self.committed();
        let known_end = |voter| {
            let &(claim, Position { index, term }) = count.answers.get(&voter)?;
            let is_known =
                index <= committed || (index <= self.disk.scanned && self.term_at(index) == Some(term));
            (is_known && self.is_recorded(voter, claim)).then_some(index)
        };
        let is_proven = self.has_voters_of(committed)
            && rule::is_majority(&self.membership, |voter| known_end(voter).is_some());
        is_proven.then(|| ReadIndex {
            asked_at: count.asked_at,
            index: count.answers.keys().filter_map(|&voter| known_end(voter)).fold(committed, u64::max),
        })
    }

    fn give_headcounts_up(&mut self, node: &Node) {
        self.headcounts.open.iter_mut().for_each(|count| count.overdue_at = None);
        self.headcounts.rests_until = node.now + READ_FRESHNESS;
        self.reads.ask_leader();
    }

    /// Whether the entries past `from`, up to `through`, leave a reader's answer as it is, committed or not.
    pub(super) fn may_pass(
        &self,
        node: &Node,
        from: u64,
        through: u64,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> bool {
        let is_no_news = |index| match self.entries(index, index, 0).as_deref() {
            Ok([entry]) => {
                entry.kind == KIND_DATA && !is_wanted(&entry.data) && !(node.settings.is_for_all)(&entry.data)
            }
            _ => false,
        };
        through <= from
            || (through - from <= PASSED_ENTRIES_MAX
                && self.is_in_memory(from + 1)
                && (from + 1..=through).all(is_no_news))
    }
}
