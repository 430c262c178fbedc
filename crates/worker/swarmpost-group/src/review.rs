//! Judges an intent by what has happened since it was made. What its author could not have known, they are asked about.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use swarmpost_envelope::Address;

use crate::{EventKind, Group, Intent, IntentId, MembershipId, Rejection, Step, Wish};

/// A wish that is held until its author says whether they still want it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// What is held.
    pub wish: Wish,
    /// The number of the record that it was made at.
    pub made_at: u32,
    /// Why.
    pub cause: Cause,
}

/// Why a wish is held. New variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// A step that its author had not seen concerned the same people, or the name.
    Overtaken,
    /// It is a leave, by the only admin of a group with other members.
    WouldClose,
    /// It is a removal that was rejected, and posts may have been written behind it.
    Rejected(Rejection),
    /// It is a removal, and damage to the device has lost whose.
    Forgotten,
    /// It is a stepping down, after which its author could not make their other held changes.
    Behind,
    /// It puts out an admin who has not vouched for the record since its swarm's loss.
    Unvouched,
    /// It is a stepping down, after which its author could not send the announcements that wait.
    PostsWait,
    /// It is a stepping down, by an admin whose other devices may know of a removal that its swarm has lost.
    OwnWord,
    /// It was waiting when the device's store was copied, so its author may since have thought better of it.
    Inherited,
    /// It has waited for longer than mail does, perhaps in a disk image.
    Aged,
    /// Another of its author's devices had moved a name that was typed for it.
    NameMoved,
}

/// Takes out of `questions` what their author's `later` wish answers.
pub(crate) fn supersede(questions: &mut Vec<Question>, later: &Wish) {
    questions.retain_mut(|Question { wish, .. }| match (&*wish, later) {
        (Wish::Add(_), Wish::Add(_))
        | (Wish::Remove(_), Wish::Add(_))
        | (Wish::Promote(_) | Wish::Demote(_), Wish::Promote(_) | Wish::Demote(_))
        | (
            Wish::AddPosters(_) | Wish::RemovePosters(_),
            Wish::AddPosters(_) | Wish::RemovePosters(_) | Wish::Remove(_),
        )
        | (Wish::Add(_) | Wish::Remove(_) | Wish::Promote(_) | Wish::Demote(_), Wish::Remove(_)) => {
            wish.strike(later.people());
            !wish.people().is_empty()
        }
        (Wish::Rename(_), Wish::Rename(_)) | (Wish::SetTimer(_), Wish::SetTimer(_)) => false,
        _ => true,
    });
}

/// Brings what is `held` of a queue up to its `next` wish. That may change nothing in the record, and so never be asked
/// about, and yet undo them.
pub(crate) fn carry_forward(group: &Group, held: &mut Vec<Question>, next: &Wish) {
    let Wish::Add(added) = next else { return supersede(held, next) };
    // An earlier addition keeps its place, since a promotion may rest on it.
    let mut demotions = Vec::new();
    held.retain_mut(|question| {
        let Wish::Remove(removed) = &question.wish else { return true };
        // An admin who is removed and added again comes back as an ordinary member.
        let admins = group.state.admins.iter().map(|admin| admin.address);
        let people = Vec::from_iter(admins.filter(|one| removed.contains(one) && added.contains(one)));
        if !people.is_empty() {
            demotions.push(Question { wish: Wish::Demote(people), ..*question });
        }
        question.wish.strike(added);
        !question.wish.people().is_empty()
    });
    held.extend(demotions);
}

/// A group's recent past, against which one device's intents are judged.
pub(crate) struct Review<'a> {
    group: &'a Group,
    steps: Vec<Step>,
    roster: Option<BTreeMap<Address, MembershipId>>,
    /// Steps that carried only this device's intents, or merged what it knew. Leave notes count too: like a leave
    /// that waits in an admin's mailbox, they are no other admin's decision.
    own: BTreeSet<u32>,
}

impl<'a> Review<'a> {
    pub fn new(group: &'a Group, ids: impl IntoIterator<Item = IntentId>) -> Self {
        let (steps, ids) = (group.steps(), BTreeSet::from_iter(ids));
        let is_own = |step: &&Step| step.intents.iter().all(|(id, _)| ids.contains(id));
        let own = steps.iter().filter(|step| !step.intents.is_empty()).filter(is_own);
        let own = own.chain(group.notes.iter().map(|note| &note.step)).map(|step| step.number).collect();
        Self { group, steps, roster: group.roster().map(BTreeMap::from_iter), own }
    }

    /// The record that lists an intent, and how it ended there.
    pub fn listing(&self, id: &IntentId) -> Option<(u32, Result<(), Rejection>)> {
        self.steps.iter().find_map(|step| {
            step.intents.iter().find(|(listed, _)| listed == id).map(|(_, outcome)| (step.number, *outcome))
        })
    }

    /// Whether the history still has every step after record `number`.
    pub fn reaches_back_to(&self, number: u32) -> bool {
        self.steps.first().is_none_or(|step| step.number <= number.saturating_add(1))
    }

    /// Takes out of `intent` whatever a step that its author had not seen has touched. Returns as much of that as is
    /// not so already.
    pub fn narrow(&self, intent: &mut Intent) -> Option<Question> {
        // Only the founder makes an intent before the first record, and knows what that will say.
        let (made_at, until) = (intent.made_at.max(1), self.listing(&intent.id).map(|(number, _)| number));
        let is_unseen = |number: u32| {
            number > made_at && until.is_none_or(|until| number < until) && !self.own.contains(&number)
        };
        let unseen = || self.steps.iter().filter(|step| is_unseen(step.number)).flat_map(|step| &step.events);
        let named = BTreeSet::from_iter(unseen().flat_map(|event| &event.people));
        // A large change names only some. Memberships and admins say when they began, so only an end can go unnoticed.
        let has_unnamed =
            |kinds: &[EventKind]| unseen().any(|event| event.others > 0 && kinds.contains(&event.kind));
        let (may_be_ousted, may_be_demoted) =
            (has_unnamed(&[EventKind::Removed, EventKind::Left]), has_unnamed(&[EventKind::Demoted]));
        let has_new_membership =
            |person: &Address| self.membership(person).is_some_and(|membership| is_unseen(membership.joined));
        let is_touched = |person: &Address| {
            named.contains(person)
                || has_new_membership(person)
                || self.admin_since(person).is_some_and(is_unseen)
        };

        let mut held = intent.wish.clone();
        match &mut intent.wish {
            // Adding a member again ends their pending leave, which only a newer membership makes a stale thing to do.
            Wish::Add(people) => people.retain(|person| match self.membership(person) {
                Some(_) => !has_new_membership(person),
                None => !may_be_ousted && !is_touched(person),
            }),
            Wish::Promote(people) => people.retain(|person| !may_be_demoted && !is_touched(person)),
            Wish::AddPosters(people) => people.retain(|person| !may_be_ousted && !is_touched(person)),
            Wish::Remove(people) | Wish::Demote(people) | Wish::RemovePosters(people) => {
                people.retain(|person| !is_touched(person))
            }
            Wish::Rename(name) if is_unseen(self.group.state.named_in) => {
                name.clone_from(&self.group.state.name)
            }
            Wish::Rename(_)
            | Wish::Release(..)
            | Wish::Close(..)
            | Wish::Renew
            | Wish::SetTimer(_)
            | Wish::Reopen
            | Wish::KeepRoll => return None,
        }
        held.strike(intent.wish.people());
        self.what_is_left(Question { wish: held, made_at, cause: Cause::Overtaken })
    }

    /// A question without whatever is known to be so by now.
    pub fn what_is_left(&self, mut question: Question) -> Option<Question> {
        let is_member = |person: &Address| self.is_member(person, question.made_at);
        match &mut question.wish {
            _ if self.group.state.closed => return None,
            _ if question.cause == Cause::Forgotten => return Some(question),
            Wish::Add(people) => people.retain(|person| is_member(person) != Some(true)),
            Wish::Remove(people) => people.retain(|person| is_member(person) != Some(false)),
            Wish::Promote(people) => people.retain(|person| self.admin_since(person).is_none()),
            Wish::Demote(people) => people.retain(|person| self.admin_since(person).is_some()),
            Wish::AddPosters(people) => people.retain(|person| !self.group.terms.has_poster(person)),
            Wish::RemovePosters(people) => people.retain(|person| self.group.terms.has_poster(person)),
            Wish::SetTimer(timer) => return (Some(*timer) > self.group.terms.timer).then_some(question),
            Wish::Rename(name) => return (*name != self.group.state.name).then_some(question),
            Wish::Release(..) | Wish::Close(..) | Wish::Renew | Wish::Reopen | Wish::KeepRoll => {}
        }
        (!question.wish.people().is_empty()).then_some(question)
    }

    pub fn membership(&self, person: &Address) -> Option<&MembershipId> {
        self.roster.as_ref()?.get(person)
    }

    fn admin_since(&self, person: &Address) -> Option<u32> {
        self.group.state.admins.iter().find(|admin| admin.address == *person).map(|admin| admin.since)
    }

    /// An ordinary member of a large group knows only what the steps after record `since` say.
    fn is_member(&self, person: &Address, since: u32) -> Option<bool> {
        let listed = &self.group.state.listed;
        match &self.roster {
            Some(roster) => Some(roster.contains_key(person)),
            None if !listed.is_empty() => Some(listed.contains(person)),
            None => {
                let mut events =
                    self.steps.iter().filter(|step| step.number > since).flat_map(|step| &step.events);
                let last = events.rfind(|event| event.people.contains(person))?;
                Some(!matches!(last.kind, EventKind::Removed | EventKind::Left))
            }
        }
    }
}
