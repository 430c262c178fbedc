//! A leader's dealings with one other shard: one question at a time, and after any failure a fresh list of its copies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use swarmpost_base::{MailboxId, Moment, NodeId, ShardId};
use swarmpost_wire::held::Held;

use super::letters::{Answer, Body, Letter, Question, Summary, Transfer};
use crate::leader::Desk;
use crate::note::{Note, Order};

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(3);
/// A mirror that has no room may soon have some.
const REFUSAL_LIFE: Duration = Duration::from_secs(20);
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Peer {
    /// The history of its log, once it has listed all of its copies.
    pub history: Option<u64>,
    pub copies: BTreeMap<MailboxId, Summary>,
    /// The notes that it would not take.
    pub refused: BTreeMap<MailboxId, Order>,
    /// Its copies that this shard would not take.
    pub rivals: BTreeSet<MailboxId>,
    /// Records that may differ, each with whether it can wait.
    queue: BTreeSet<(bool, MailboxId)>,
    open: Option<(u64, Question)>,
    /// The question that begins a list keeps its ticket until it is answered, so that a busy mirror's late answer still counts.
    list_ticket: Option<u64>,
    /// The record that is being sent, as it was at the start, so that no run of changes can keep it from arriving.
    sending: Held,
    /// When to give the open question up, or to ask the next.
    due: Moment,
    leader: Option<NodeId>,
    failures: usize,
}

impl Peer {
    pub fn is_idle(&self) -> bool {
        self.history.is_some() && self.open.is_none() && self.queue.is_empty()
    }

    pub fn enqueue(&mut self, mailbox: MailboxId, is_urgent: bool) {
        self.queue.insert((!is_urgent, mailbox));
    }
}

impl Desk<'_> {
    pub(super) fn ask(&mut self, shard: ShardId) {
        let (now, peer) = (self.now.moment, self.peer(shard));
        if now < peer.due {
        } else if peer.open.is_some() {
            self.start_over(shard, None);
        } else if peer.history.is_none() {
            self.send(shard, Question::List(None));
        } else {
            while let Some((_, mailbox)) = self.peer(shard).queue.pop_first() {
                if let Some(question) = self.begin_transfer(shard, mailbox) {
                    return self.send(shard, question);
                }
            }
        }
    }

    fn begin_transfer(&mut self, shard: ShardId, mailbox: MailboxId) -> Option<Question> {
        let (held, is_ahead) = (self.ledger.held(&mailbox), self.mirror_ahead(&mailbox) == Some(shard));
        let (age, peer) = (self.age(), self.peer(shard));
        let copy = peer.copies.get(&mailbox);
        if is_ahead {
            return Some(Question::Give(Transfer::new(mailbox, copy?.id, held.id().number)));
        }
        let order = Note::of(held)?.order;
        let is_news = copy.is_none_or(|copy| {
            copy.note.order < order || copy.note.order == order && copy.lacking.0 & !held.lacking().0 != 0
        });
        if !is_news || order.age != age || peer.refused.get(&mailbox) == Some(&order) {
            return None;
        }
        let transfer = Transfer::new(mailbox, held.id(), copy.map_or(0, |copy| copy.id.number));
        peer.sending = held.clone();
        transfer.piece(held).map(Question::Take)
    }

    pub(super) fn hear_answer(&mut self, shard: ShardId, ticket: u64, answer: Answer) {
        let Some(peer) = self.leader.mirrors.peers.get_mut(&shard) else { return };
        if matches!(answer, Answer::Listed { .. }) && peer.list_ticket.take_if(|own| *own == ticket).is_some()
        {
            peer.open = Some((ticket, Question::List(None)));
        }
        let Some((_, question)) = peer.open.take_if(|(open, _)| *open == ticket) else { return };
        peer.due = self.now.moment;
        let next = match (question, answer) {
            (_, Answer::Elsewhere(hint)) => return self.start_over(shard, hint),
            (Question::List(_), Answer::Listed { history, copies, is_all }) => {
                let last = copies.last().map(|(mailbox, _)| *mailbox);
                let is_ours = |mailbox: &MailboxId| self.network.map.shard_of(mailbox) == self.shard;
                peer.copies.extend(copies.into_iter().filter(|(mailbox, _)| is_ours(mailbox)));
                if is_all {
                    peer.history = Some(history);
                    self.leader.mirrors.unreviewed.extend(peer.copies.keys());
                    self.leader.mirrors.next_survey = self.now.moment;
                }
                (!is_all).then_some(Question::List(last))
            }
            (Question::Take(piece), answer) => {
                let mailbox = piece.transfer.mailbox;
                let rest = rest_after(piece.transfer, piece.rest(), &answer);
                match (rest, answer) {
                    (Some(_), _) => {}
                    (None, Answer::Taken) => drop(peer.copies.insert(mailbox, piece.summary)),
                    (None, _) => {
                        peer.refused.insert(mailbox, piece.summary.note.order);
                        let survey = &mut self.leader.mirrors.next_survey;
                        *survey = (*survey).min(self.now.moment + REFUSAL_LIFE);
                    }
                }
                peer.failures = 0;
                self.leader.mirrors.unreviewed.insert(mailbox);
                rest.and_then(|rest| rest.piece(&peer.sending)).map(Question::Take)
            }
            (Question::Give(transfer), Answer::Given(piece)) if piece.transfer == transfer => {
                let mailbox = transfer.mailbox;
                // What workers have been told is in force since the loss is not taken back. They merge such a fork.
                let own = Note::of(self.held(&mailbox)).map(|note| note.order);
                let must_descend =
                    own.is_some_and(|own| own.age == self.age() || own > piece.summary.note.order);
                let answer = self.take_piece(&piece, must_descend);
                let rest = rest_after(transfer, piece.rest(), &answer);
                match (rest, answer) {
                    (_, Answer::Elsewhere(_)) => return self.put_off(shard, mailbox),
                    (_, Answer::Refused) if !self.replicas.has_room(self.now, self.shard) => {
                        return self.start_over(shard, None);
                    }
                    (Some(_), _) | (None, Answer::Taken) => {}
                    (None, _) => drop(self.peer(shard).rivals.insert(mailbox)),
                }
                self.leader.mirrors.unreviewed.insert(mailbox);
                rest.map(Question::Give)
            }
            _ => return self.start_over(shard, None),
        };
        next.into_iter().for_each(|question| self.send(shard, question));
    }

    /// This shard's own log is busy.
    fn put_off(&mut self, shard: ShardId, mailbox: MailboxId) {
        self.peer(shard).due = self.now.moment + PAUSE_MIN;
        self.peer(shard).enqueue(mailbox, true);
    }

    /// Nothing is known of what became of the last question.
    fn start_over(&mut self, shard: ShardId, leader: Option<NodeId>) {
        let old = std::mem::take(self.peer(shard));
        let due = self.now.moment + (PAUSE_MIN * (1 << old.failures.min(8))).min(PAUSE_MAX);
        *self.peer(shard) =
            Peer { leader, due, failures: old.failures + 1, list_ticket: old.list_ticket, ..Peer::default() };
        self.leader.mirrors.unreviewed.extend(old.copies.into_keys());
    }

    fn send(&mut self, shard: ShardId, question: Question) {
        let (network, due) = (self.network, self.now.moment + ANSWER_WAIT_MAX);
        let (ticket, peer) = (self.leader.random.random(), self.peer(shard));
        let ticket =
            if question == Question::List(None) { *peer.list_ticket.get_or_insert(ticket) } else { ticket };
        let (planned, holders) =
            (network.map.placement(shard).leader, &network.roster.shards[shard.0 as usize].holders);
        let nodes = Vec::from_iter(
            [planned].into_iter().chain(holders.iter().copied().filter(|&one| one != planned)),
        );
        let node = *peer.leader.get_or_insert(nodes[peer.failures % nodes.len()]);
        (peer.open, peer.due) = (Some((ticket, question.clone())), due);
        let letter = Letter { from: self.shard, to: shard, ticket, body: Body::Question(question) };
        self.leader.mirrors.letters.push((node, letter));
    }

    fn peer(&mut self, shard: ShardId) -> &mut Peer {
        self.leader.mirrors.peers.entry(shard).or_default()
    }
}

impl super::Mirrors {
    /// Gives up at once the questions that are with a node whose connection has ended.
    pub fn node_down(&mut self, node: NodeId) {
        let waiting = self.peers.values_mut().filter(|peer| peer.leader == Some(node) && peer.open.is_some());
        waiting.for_each(|peer| peer.due = Moment::default());
    }
}

/// How a transfer goes on, once one of its pieces has had this answer.
fn rest_after(transfer: Transfer, rest: Option<Transfer>, answer: &Answer) -> Option<Transfer> {
    match answer {
        Answer::Taken => rest,
        Answer::Mismatch if transfer.since > 0 => Some(transfer.whole()),
        _ => None,
    }
}
