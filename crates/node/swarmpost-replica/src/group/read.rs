//! Read indexes: how any member learns that it is not behind.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use raft::eraftpb::{Entry, Message, MessageType};
use swarmpost_base::{Moment, NodeId};

use super::ShardCopy;
use super::library::{message, read_context, read_round};
use crate::node::Node;
use crate::wire::{Body, Position};
use crate::{Freshness, Lead, READ_FRESHNESS, ReadIndex};

/// A read index that is in use is renewed at this age, so that steady readers never wait.
const RENEWAL_AGE: Duration = Duration::from_secs(1);
/// The voters' word takes longer to come, so the leader is asked only once that is this old.
const PEER_CHECK_OVERDUE: Duration = Duration::from_millis(1250);
/// A quiet swarm's voters are asked more rarely, and are all near enough for the leader's round to end in time.
const QUIET_PEER_CHECK_OVERDUE: Duration = Duration::from_millis(1650);
/// A request that has had no answer for this long is made again.
const ASK_AGAIN: Duration = Duration::from_millis(750);
/// A member whose readers have waited for this long says that it is unavailable.
const WAIT_MAX: Duration = Duration::from_secs(3);
/// Readers that have not been heard of for this long have gone.
const INTEREST: Duration = Duration::from_secs(1);
/// The most requests, answers or rounds that one group keeps.
const KEPT_MAX: usize = 8;

/// One copy's requests for read indexes.
pub struct Reads {
    /// Starts at random, so that no answer to an earlier process is taken for one to this.
    last_id: u64,
    /// Whom the open requests went to.
    leader: Option<NodeId>,
    open: VecDeque<(u64, Moment)>,
    /// Oldest first. An older one may have been applied when the newest has not.
    answers: VecDeque<ReadIndex>,
    must_ask: bool,
    should_renew: bool,
    /// When readers first had to wait, and when one last did.
    waiting: Option<(Moment, Moment)>,
    /// Rises whenever waiting readers should look again.
    pub changes: u64,
}

/// The requests that a leader is confirming. One round of heartbeats serves all that came before it.
#[derive(Default)]
pub struct ReadRounds {
    last: u64,
    unstarted: BTreeMap<NodeId, u64>,
    started: VecDeque<(u64, BTreeMap<NodeId, u64>)>,
}

impl ReadRounds {
    pub fn is_empty(&self) -> bool {
        self.unstarted.is_empty() && self.started.is_empty()
    }
}

impl Reads {
    pub fn new(last_id: u64) -> Self {
        Self {
            last_id,
            leader: None,
            open: VecDeque::new(),
            answers: VecDeque::new(),
            must_ask: false,
            should_renew: false,
            waiting: None,
            changes: 0,
        }
    }

    pub fn ask_leader(&mut self) {
        self.must_ask = true;
    }

    pub fn follow(&mut self, leader: NodeId) {
        if self.leader.replace(leader) != Some(leader) {
            self.must_ask |= !self.open.is_empty();
            self.open.clear();
        }
    }

    /// Renewals wait for a tick, so that those of all groups share frames. It says whether a request is due.
    pub fn tick(&mut self, now: Moment) -> bool {
        self.waiting.take_if(|(_, last)| now - *last >= INTEREST);
        self.changes += u64::from(self.waiting.is_some());
        self.open.retain(|(_, asked_at)| now - *asked_at < READ_FRESHNESS);
        self.must_ask |= std::mem::take(&mut self.should_renew);
        self.must_ask
    }
}

impl ShardCopy {
    pub fn read_index(&self) -> Option<ReadIndex> {
        self.reads.answers.back().copied().filter(|_| self.is_current())
    }

    pub fn headcount_proof(&self) -> Option<ReadIndex> {
        self.headcounts.proof.filter(|_| self.is_current())
    }

    pub fn read_changes(&self) -> u64 {
        self.reads.changes
    }

    pub fn must_ask_read(&self) -> bool {
        self.reads.must_ask
    }

    pub fn freshness(
        &mut self,
        node: &Node,
        applied: u64,
        since: Moment,
        lacks_notice: bool,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Freshness {
        if !self.is_current() || !self.membership.contains(self.me) {
            return Freshness::Unavailable;
        }
        let now = node.now;
        let usable = |answer: &&ReadIndex| answer.asked_at >= since && is_fresh(answer, now);
        let last_asked_at = self.reads.open.back().map(|(_, asked_at)| *asked_at);
        let is_asking = last_asked_at.is_some_and(|asked_at| asked_at >= since && now - asked_at < ASK_AGAIN);
        let newest = self.reads.answers.back().filter(usable);
        let counted = self.counted_since(now, since).filter(|_| !lacks_notice);
        let vouched = if lacks_notice { None } else { self.voters_word(node, applied, since, is_wanted) };
        let overdue = if node.peers.is_resting() { QUIET_PEER_CHECK_OVERDUE } else { PEER_CHECK_OVERDUE };
        let renew_at = newest
            .map(|answer| answer.asked_at + RENEWAL_AGE)
            .max(vouched.map(|answer| answer.asked_at + overdue));
        self.reads.should_renew |= !is_asking && renew_at.is_some_and(|at| now >= at);
        self.peer_checks.is_wanted = true;
        if vouched.is_some() || self.reads.answers.iter().filter(usable).any(|answer| answer.index <= applied)
        {
            self.reads.waiting = None;
            return Freshness::Fresh;
        }
        if newest.is_none() && !is_asking && !self.reads.must_ask {
            match counted {
                // Only the leader can say how an entry that the reader wants has fared.
                Some(proof) => self.reads.must_ask = proof.index > self.committed(),
                None if since == Moment::default() => self.reads.must_ask = true,
                None => self.headcounts.is_wanted |= !self.headcounts.is_open_since(since),
            }
        }
        // While answers come and are applied, a reader that needs a newer one is only waiting its turn.
        let proofs = self.reads.answers.iter().chain(&self.headcounts.proof);
        let answered_at = proofs.filter(|proof| proof.index <= applied).map(|proof| proof.asked_at).max();
        self.reads.waiting.take_if(|(first, _)| answered_at >= Some(*first));
        let waiting_since = self.reads.waiting.map_or(now, |(first, _)| first);
        self.reads.waiting = Some((waiting_since, now));
        if now - waiting_since >= WAIT_MAX
            || self.is_full_and_behind(node)
            || self.lead(node, now) == Lead::NoQuorum
        {
            Freshness::Unavailable
        } else {
            Freshness::Checking
        }
    }

    /// Whether [`ShardCopy::freshness`] would be `Fresh` for a proof of any age that it accepts. It asks for none.
    pub fn has_proof(
        &mut self,
        node: &Node,
        applied: u64,
        lacks_notice: bool,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> bool {
        self.peer_checks.note_poll(node.now);
        self.is_current()
            && self.membership.contains(self.me)
            && (self.reads.answers.iter().any(|answer| is_fresh(answer, node.now) && answer.index <= applied)
                || !lacks_notice && self.voters_word(node, applied, Moment::default(), is_wanted).is_some())
    }

    /// It lapses with the leader, as the voters' slower word does.
    fn counted_since(&self, now: Moment, since: Moment) -> Option<ReadIndex> {
        (self.headcounts.proof.filter(|proof| proof.asked_at >= since))
            .map(|proof| ReadIndex { asked_at: proof.asked_at.min(self.peer_checks.led_at), ..proof })
            .filter(|proof| is_fresh(proof, now))
    }

    /// The newest check or headcount which shows that nothing past `applied` is wanted.
    fn voters_word(
        &self,
        node: &Node,
        applied: u64,
        since: Moment,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Option<ReadIndex> {
        let counted = self.counted_since(node.now, since);
        self.vouched_by_peers(node, applied, &is_wanted)
            .map(|asked_at| ReadIndex { asked_at, index: applied })
            .filter(|answer| answer.asked_at >= since && is_fresh(answer, node.now))
            .into_iter()
            .chain(counted.filter(|proof| self.may_pass(node, applied, proof.index, &is_wanted)))
            .max_by_key(|answer| answer.asked_at)
    }

    /// Whether it lacks the leader's first entry or a committed one, and has no room. Its readers would wait in vain.
    fn is_full_and_behind(&self, node: &Node) -> bool {
        let last = self.position(self.last_index());
        let storable = if self.disk.is_refusing { self.log().last_index() } else { last.index };
        node.peers.disk_full
            && (self.leader().is_some() && last.term < self.raft.term
                || self.reads.answers.back().is_some_and(|answer| answer.index > storable))
    }

    pub(super) fn send_read_requests(&mut self, node: &mut Node) {
        if let Some(leader) =
            self.leader().filter(|_| self.reads.must_ask && self.reads.open.len() < KEPT_MAX)
        {
            let id = self.reads.last_id.wrapping_add(1);
            (self.reads.last_id, self.reads.must_ask) = (id, false);
            self.reads.open.push_back((id, node.now));
            if leader == self.me {
                self.on_ask_read(node, leader, id);
            } else {
                self.send(node, leader, Body::AskRead { id });
            }
        }
        self.start_read_round(node);
    }

    pub(super) fn on_ask_read(&mut self, node: &mut Node, from: NodeId, id: u64) {
        match &mut self.leadership {
            Some(leadership) if self.membership.contains(from) => {
                leadership.rounds.unstarted.insert(from, id);
                self.notify_promptly(node, from);
            }
            Some(_) => self.tell_whereabouts(from),
            None => self.send(node, from, Body::Resigned { term: self.raft.term }),
        }
    }

    /// The library drops a request that comes before the term's first commit, and counts the leader without asking how it stands.
    fn start_read_round(&mut self, node: &mut Node) {
        let may_start = self.is_current() && self.raft.commit_to_current_term();
        let Some(rounds) = self.leadership.as_mut().map(|leadership| &mut leadership.rounds) else { return };
        if may_start && !rounds.unstarted.is_empty() && rounds.started.len() < KEPT_MAX {
            rounds.last += 1;
            rounds.started.push_back((rounds.last, std::mem::take(&mut rounds.unstarted)));
            let entries = vec![Entry { data: read_context(Some(rounds.last)), ..Entry::default() }].into();
            self.step(node, Message { entries, ..message(MessageType::MsgReadIndex, self.me, 0) });
        }
        self.answer_confirmed_reads(node);
    }

    pub(super) fn answer_confirmed_reads(&mut self, node: &mut Node) {
        for confirmed in std::mem::take(&mut self.raft.read_states) {
            let round = read_round(&confirmed.request_ctx);
            let started = self.leadership.as_mut().and_then(|leadership| {
                leadership.rounds.started.pop_front_if(|(first, _)| Some(*first) == round)
            });
            let commit = self.position(confirmed.index);
            for (asker, id) in started.into_iter().flat_map(|(_, askers)| askers) {
                if asker == self.me {
                    self.on_read_at(id, commit);
                } else {
                    self.send(node, asker, Body::ReadAt { id, commit });
                }
            }
        }
    }

    pub(super) fn on_read_at(&mut self, id: u64, commit: Position) {
        self.learn_commit(commit);
        let reads = &mut self.reads;
        let Some(place) = reads.open.iter().position(|(open, _)| *open == id) else { return };
        let asked_at = reads.open[place].1;
        reads.open.drain(..=place);
        if reads.answers.len() == KEPT_MAX {
            reads.answers.pop_front();
        }
        reads.answers.push_back(ReadIndex { asked_at, index: commit.index });
        reads.changes += 1;
    }
}

/// Age counts from the asking: an answer may have waited in a socket while this node was suspended.
fn is_fresh(answer: &ReadIndex, now: Moment) -> bool {
    now - answer.asked_at <= READ_FRESHNESS
}
