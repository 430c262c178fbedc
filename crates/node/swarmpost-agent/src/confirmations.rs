//! Asking the signers whether the map is the newest, for a swarm whose members may all be on old disks.
//!
//! Any newer map was signed by a majority, so one of a majority knows of it. They need no leader to say so. If a majority
//! is gone for good, the operator says so to those that are left, and their word must do. If none is left, the operator's must.
//!
//! A signer whose own files may be from a backup knows nothing of that, so each shard also needs as many signers who are its witnesses.

use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, io, time::Duration};

use bytes::Bytes;
use swarmpost_base::{Moment, NodeId, Now, ShardId};
use swarmpost_service::{Action, CallId, Confirmed, Role};
use swarmpost_wire::report::{Call, Confirmation, Reached, decode_call, encode_call};

use crate::{Agent, NEVER};

/// The gap between rounds doubles from the first to the second, for as long as the role doubts.
const GAP_MIN: Duration = Duration::from_millis(50);
const GAP_MAX: Duration = Duration::from_secs(2);
/// Between the liaison's numbers and the introductions'.
const FIRST_CALL: u64 = 1 << 62;

#[derive(Default)]
pub(crate) struct Confirmations {
    calls: u64,
    open: BTreeMap<CallId, Question>,
    /// When each signer was asked the last question that it answered, and what it said.
    answers: BTreeMap<NodeId, (Moment, Confirmation)>,
    /// When the operator last said that every signer is lost. Like an answer, it holds for the members that ran by then.
    operators_word: Option<Moment>,
    next_round: Moment,
    gap: Duration,
}

#[derive(Clone, Copy)]
struct Question {
    signer: NodeId,
    asked_at: Moment,
}

impl Confirmations {
    pub fn owns(&self, call: CallId) -> bool {
        self.open.contains_key(&call)
    }

    /// A new role opens the disk afresh, so only later questions count.
    pub fn forget_answers(&mut self) {
        self.answers.clear();
        self.operators_word = None;
    }
}

impl<R: Role> Agent<R> {
    pub(crate) fn seek_confirmation(&mut self, now: Moment, out: &mut Vec<Action>) -> Moment {
        let state = &mut self.confirmations;
        if !self.role.as_ref().is_some_and(R::doubts_map) {
            (state.gap, state.next_round) = (Duration::ZERO, state.next_round.min(now + GAP_MIN));
            return NEVER;
        }
        if now >= state.next_round {
            state.gap = (2 * state.gap).clamp(GAP_MIN, GAP_MAX);
            state.next_round = now + state.gap;
            for signer in Vec::from_iter(self.network.signing_nodes()) {
                let is_recent = |open: &Question| open.signer == signer && now - open.asked_at < GAP_MAX;
                if !self.confirmations.open.values().any(is_recent) {
                    self.put_question(Question { signer, asked_at: now }, out);
                }
            }
        }
        self.confirmations.next_round
    }

    fn put_question(&mut self, question: Question, out: &mut Vec<Action>) {
        let Some(record) = self.network.roster.nodes.get(&question.signer) else { return };
        self.confirmations.calls += 1;
        let call = CallId(FIRST_CALL + self.confirmations.calls);
        self.confirmations.open.insert(call, question);
        out.push(Action::Call(
            call,
            self.addresses.contact(record),
            encode_call(&Call::Confirm(self.network.version)),
        ));
    }

    pub(crate) fn take_confirmation(
        &mut self,
        now: Now,
        call: CallId,
        answer: io::Result<Bytes>,
        out: &mut Vec<Action>,
    ) {
        let Some(question) = self.confirmations.open.remove(&call) else { return };
        let Ok(Ok(mut answer)) = answer.map(|answer| decode_call::<Confirmation>(&answer)) else { return };
        let answers = &self.confirmations.answers;
        let is_latest = answers.get(&question.signer).is_none_or(|(known, ..)| *known <= question.asked_at);
        if answer.update.take().is_none_or(|update| self.update(now, &update, true, out).is_ok()) && is_latest
        {
            self.confirmations.answers.insert(question.signer, (question.asked_at, answer));
            self.pass_confirmation_on();
        }
    }

    /// Says whether there is a role to take it.
    pub(crate) fn take_operators_word(&mut self, now: Moment) -> bool {
        self.confirmations.operators_word = Some(now);
        self.pass_confirmation_on();
        self.role.is_some()
    }

    /// Tells the role what the present signers have said, of the present history of maps.
    pub(crate) fn pass_confirmation_on(&mut self) {
        let Some(role) = &mut self.role else { return };
        let signers = self.network.signing_nodes();
        let mut answers =
            Vec::from_iter(signers.filter_map(|signer| self.confirmations.answers.get(&signer)));
        let mut reached = BTreeMap::<ShardId, Reached>::new();
        for (_, Confirmation { progress, .. }) in &answers {
            if progress.history_start == self.network.map.about.last_restore() {
                for (shard, said) in &progress.shards {
                    reached.entry(*shard).and_modify(|known| *known = *said.max(known)).or_insert(*said);
                }
            }
        }
        // Signers that an older answer called lost may have come back since.
        answers.sort_by_key(|(asked_at, ..)| Reverse(*asked_at));
        let confirmed_at = |counts: &dyn Fn(&Confirmation) -> bool| {
            let (mut left, mut count) = (Vec::from_iter(self.network.signing_nodes()), 0);
            let last_needed = answers.iter().find(|(_, answer)| {
                left.retain(|signer| !answer.lost.contains(signer));
                count += usize::from(counts(answer));
                count >= self.network.signers().majority().min(left.len()).max(1)
            });
            last_needed.map(|(asked_at, _)| *asked_at).max(self.confirmations.operators_word)
        };
        let doubted =
            BTreeSet::from_iter(answers.iter().flat_map(|(_, answer)| &answer.unwitnessed).copied());
        let witnessed_at = |shard| (shard, confirmed_at(&|answer| !answer.unwitnessed.contains(&shard)));
        role.map_confirmed(Confirmed {
            at: confirmed_at(&|_| true),
            reached,
            witnessed_at: doubted.into_iter().map(witnessed_at).collect(),
        });
    }
}
