//! A device's own changes, from when they are queued until each is in force, rejected, or given up by its author.

use std::collections::{BTreeMap, BTreeSet};

use std::time::Duration;

use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};

use super::{Archive, Context, Effect, Tracker};
use crate::review::{Review, carry_forward, supersede};
use crate::{Cause, Group, Intent, IntentId, Outcome, Question, Rejection, Wish};

/// A disk image cannot tell itself from a device that has been offline. So a grant that is older than this is asked about.
const GRANT_AGE_MAX: Duration = Duration::from_hours(14 * 24);

/// What only the worker can decide about a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decisions {
    /// What they have yet to answer, in order.
    pub questions: Vec<Question>,
    /// Whether they have agreed that the leave which is under way may close the group.
    pub may_close: bool,
}

impl Decisions {
    /// The first removal that has failed. Posts are held behind it.
    pub fn failed_removal(&self) -> Option<&Question> {
        self.questions.iter().find(|question| matches!(question.wish, Wish::Remove(_)))
    }

    /// Forgets what the worker's `later` wish answers.
    pub fn supersede(&mut self, later: &Wish) {
        supersede(&mut self.questions, later);
    }
}

impl Tracker {
    /// Queues a change. It is judged by the record that is in force after this moment.
    pub fn want(&mut self, cx: &mut Context<impl CryptoRng>, id: IntentId, wish: Wish) {
        let is_first_removal = matches!(wish, Wish::Remove(_))
            && cx
                .archive
                .wishes()
                .all(|other| !matches!(other, Wish::Remove(_)) && !other.shares_people(&wish));
        let can_be_small = self.view.as_ref().is_some_and(|view| view.chore.is_none());
        if is_first_removal && can_be_small {
            // A large change starts again behind it.
            self.upload.take_if(|upload| upload.is_attempt() && upload.piece > 0);
        }
        cx.decisions.supersede(&wish);
        if let Wish::Promote(people) = &wish {
            // Stepping down goes last, and would undo this.
            let me = cx.me.address();
            let is_last = |wish: &&mut Wish| matches!(wish, Wish::Demote(_)) && wish.ousts(&me);
            let wishes = cx.archive.intents.iter_mut().map(|intent| &mut intent.wish);
            wishes.filter(is_last).for_each(|earlier| earlier.strike(people));
        }
        cx.archive.queued_at.insert(id, cx.now);
        cx.archive.intents.push(Intent { id, made_at: cx.archive.held.id().number, wish });
        self.count_intents(cx);
        self.doubt();
    }

    /// Takes out every question, so that posts no longer wait for a removal among them.
    pub fn take_questions(&mut self, cx: &mut Context<impl CryptoRng>) -> Vec<Question> {
        let questions = std::mem::take(&mut cx.decisions.questions);
        self.count_intents(cx);
        if !self.is_sound() {
            // This admin's word may have waited for the answer.
            self.doubt();
        }
        questions
    }

    /// Keeps posts held if a repair has lost the removal that they waited for. It comes before every other step.
    pub fn check_removal(&mut self, cx: &mut Context<impl CryptoRng>) {
        if self.queue.is_removing && !cx.has_removal() {
            cx.effects.push(self.hold_forgotten_removal(cx.decisions));
        }
        // Or it has lost the tracker, and kept the intents.
        self.count_intents(cx);
    }

    /// Holds posts until the worker has removed somebody again, or says that they need not.
    pub fn hold_forgotten_removal(&mut self, decisions: &mut Decisions) -> Effect {
        let question = Question { wish: Wish::Remove(Vec::new()), made_at: 0, cause: Cause::Forgotten };
        decisions.questions.push(question.clone());
        self.queue.is_removing = true;
        Effect::Held(question)
    }

    /// Holds the worker's stepping down, since they have something to do first. Returns whether there was one.
    pub fn hold_stepping_down(&mut self, cx: &mut Context<impl CryptoRng>, cause: Cause) -> bool {
        let me = cx.me.address();
        self.hold_wishes(cx, cause, |wish| matches!(wish, Wish::Demote(_)) && wish.ousts(&me))
    }

    /// Has the worker asked about some of their wishes. Returns whether there was any.
    pub fn hold_wishes(
        &mut self,
        cx: &mut Context<impl CryptoRng>,
        cause: Cause,
        is_held: impl Fn(&Wish) -> bool,
    ) -> bool {
        let held = Vec::from_iter(cx.archive.intents.extract_if(.., |intent| is_held(&intent.wish)));
        for Intent { wish, made_at, .. } in held.iter().cloned() {
            cx.hold(Question { wish, made_at, cause });
        }
        self.count_intents(cx);
        !held.is_empty()
    }

    /// Holds what a backup may have brought back, unless the record shows that it is over, or it would change nothing.
    pub(super) fn hold_inherited(&mut self, cx: &mut Context<impl CryptoRng>, group: &Group) {
        let Archive { intents, queued_at, .. } = cx.archive;
        queued_at.retain(|id, _| intents.iter().any(|intent| intent.id == *id));
        let is_old_grant = |intent: &Intent| {
            let age = queued_at.get(&intent.id).map_or(0, |then| cx.now.0.saturating_sub(then.0));
            matches!(intent.wish, Wish::Add(_) | Wish::Promote(_) | Wish::AddPosters(_) | Wish::Rename(_))
                && Duration::from_millis(age) > GRANT_AGE_MAX
        };
        let doubted = intents.iter().filter_map(|intent| match cx.inherited.contains(&intent.id) {
            true => Some((intent.id, Cause::Inherited)),
            false => is_old_grant(intent).then_some((intent.id, Cause::Aged)),
        });
        let doubted = BTreeMap::from_iter(doubted);
        if !group.is_admin() || doubted.is_empty() {
            return;
        }
        let (review, mut held) = (Review::new(group, cx.archive.intent_ids()), Vec::new());
        for mut intent in std::mem::take(&mut cx.archive.intents) {
            carry_forward(group, &mut held, &intent.wish);
            let is_open = review.listing(&intent.id).is_none()
                && !matches!(intent.wish, Wish::Release(..) | Wish::Close(..));
            let cause = doubted.get(&intent.id).filter(|_| is_open);
            let question =
                cause.map(|&cause| Question { wish: intent.wish.clone(), made_at: intent.made_at, cause });
            let Some(question) = question.and_then(|question| review.what_is_left(question)) else {
                cx.archive.intents.push(intent);
                continue;
            };
            intent.wish.strike(question.wish.people());
            if matches!(&intent.wish, Wish::Add(members) if !members.is_empty()) {
                // That ends their pending leaves. Under the old ID, the device that was copied would take all for done.
                cx.archive.intents.push(Intent { id: cx.random.random(), ..intent });
            }
            held.push(question);
        }
        held.into_iter().for_each(|question| cx.hold(question));
        self.count_intents(cx);
    }

    pub(super) fn count_intents(&mut self, cx: &Context<impl CryptoRng>) {
        (self.queue.intents, self.queue.is_removing) = (cx.archive.intents.len() as u32, cx.has_removal());
    }

    /// Ends the intents of this device's record `number`. Those behind them were made knowing of it.
    pub(super) fn settle_attempt(
        &mut self,
        cx: &mut Context<impl CryptoRng>,
        group: Option<&Group>,
        number: u32,
        outcomes: &[Outcome],
    ) {
        if cx.archive.intent_ids().all(|id| outcomes.iter().all(|(carried, _)| *carried != id)) {
            // A merge adds people by no intent.
            let roster = group.and_then(Group::roster).into_iter().flatten();
            let added = roster.filter(|(_, membership)| membership.joined == number);
            cx.effects.extend(added.map(|(person, membership)| Effect::Invite(person, membership)));
        }
        // A thief's move may have had their own device think itself removed.
        let moved =
            group.filter(|_| !cx.keys.is_empty()).into_iter().flat_map(|group| group.moved_since(number - 1));
        cx.effects.extend(moved.map(|(person, membership)| Effect::InviteAgain(person, membership)));
        self.settle(cx, group, outcomes);
        let behind = cx.archive.intents.iter_mut().filter(|intent| intent.made_at + 1 == number);
        behind.for_each(|intent| intent.made_at = number);
    }

    /// Ends the intents that are in `outcomes`, and invites whom they added.
    pub(super) fn settle(
        &mut self,
        cx: &mut Context<impl CryptoRng>,
        group: Option<&Group>,
        outcomes: &[Outcome],
    ) {
        for (id, outcome) in outcomes {
            let Some(place) = cx.archive.intents.iter().position(|intent| intent.id == *id) else { continue };
            let Intent { wish, made_at, .. } = cx.archive.intents.remove(place);
            match (outcome, wish) {
                (Ok(()), Wish::Add(people)) => match group.and_then(Group::roster) {
                    Some(roster) => {
                        let people = BTreeSet::from_iter(people);
                        let admitted = roster.into_iter().filter(|(person, _)| people.contains(person));
                        cx.effects
                            .extend(admitted.map(|(person, membership)| Effect::Invite(person, membership)));
                    }
                    None => cx.effects.push(Effect::Rejected(Rejection::NotAdmin)),
                },
                (Ok(()), Wish::Remove(mut people)) => {
                    // A copy of this device may have removed them long ago, and they may be back.
                    let admitted = BTreeMap::from_iter(group.and_then(Group::roster).into_iter().flatten());
                    people.retain(|person| !admitted.contains_key(person));
                    cx.effects.push(Effect::Uninvite(people));
                }
                // Another admin will see to a release, and a leaver's membership shows what became of their own.
                (Ok(()), _) | (_, Wish::Release(..) | Wish::Close(..) | Wish::Renew) => {}
                (Err(rejection), wish) => {
                    cx.effects.push(Effect::Rejected(*rejection));
                    if matches!(&wish, Wish::Remove(people) if !people.is_empty()) {
                        cx.decisions.questions.push(Question {
                            wish,
                            made_at,
                            cause: Cause::Rejected(*rejection),
                        });
                    }
                }
            }
        }
        self.review_questions(cx, group);
    }

    /// Drops what others have meanwhile brought about.
    pub(super) fn review_questions(&mut self, cx: &mut Context<impl CryptoRng>, group: Option<&Group>) {
        if let Some(group) = group.filter(|_| !cx.decisions.questions.is_empty()) {
            let (review, asked) = (Review::new(group, []), std::mem::take(&mut cx.decisions.questions));
            cx.decisions.questions.extend(asked.into_iter().filter_map(|one| review.what_is_left(one)));
        }
        self.count_intents(cx);
    }
}

impl<R> Context<'_, R> {
    pub(super) fn hold(&mut self, question: Question) {
        self.effects.push(Effect::Held(question.clone()));
        self.decisions.questions.push(question);
    }

    fn has_removal(&self) -> bool {
        self.archive.wishes().any(|wish| matches!(wish, Wish::Remove(_)))
            || self.decisions.failed_removal().is_some()
    }
}
