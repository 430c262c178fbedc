//! If a loss has taken a record's mirrors too, it may lack a removal that only one admin knows of. So nothing is posted
//! until every admin has put back what they know and given the others their word, and one has then marked the record.
//! No device gives that word unasked: the loss may have left no trace of another, which made a removal.

use std::collections::BTreeMap;

use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use swarmpost_envelope::Address;
use swarmpost_wire::mail::Era;

use super::{Chore, Context, Effect, Phase, Standing, Tracker};
use crate::review::carry_forward;
use crate::{ADMINS_MAX, Cause, Group, Intent, Mark, Question, Wish};

/// Anyone can send their word, and this device may not know yet who is an admin.
const WORDS_MAX: usize = 4 * ADMINS_MAX;

/// What a device knows of the losses in one group's swarm. The default is that there has been none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Vouching {
    /// The swarm's era, as last heard.
    era: Era,
    /// The last era in which the record is known to lack nothing.
    sound_in: Era,
    /// The era in which the worker chose to go on regardless.
    chosen_in: Option<Era>,
    /// That of the last record opened.
    mark: Option<Mark>,
    /// The era for which each admin last gave their word.
    words: BTreeMap<Address, Era>,
    /// The admins who have lately been given this device's.
    told: Vec<Address>,
    /// The last era in which this device invited every member.
    invited_in: Era,
}

/// How an admin's own word stands, as far as their device has heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Word {
    /// The record is sound, or the worker is no admin.
    NotNeeded,
    /// The record is disputed, so no word would count.
    Disputed,
    /// The group waits for it.
    Asked,
    /// They have given it, but the device has something to put back, or to hear, before it passes it on.
    Waiting,
    /// It is on its way to the other admins, or with them.
    Given,
}

impl Vouching {
    fn is_sound(&self) -> bool {
        self.sound_in == self.era || self.mark == Some(Mark::Vouched(self.era))
    }

    fn has_word_of(&self, admin: &Address) -> bool {
        self.words.get(admin) == Some(&self.era)
    }
}

impl Tracker {
    /// The era that posts and changes name, so that a swarm which has lost something since can refuse them.
    pub fn era(&self) -> Era {
        self.vouching.era
    }

    /// Hears which era the swarm is in.
    pub fn hear_era(&mut self, era: Era) {
        if era != self.vouching.era {
            (self.vouching.era, self.vouching.told) = (era, Vec::new());
            // A record that was planned before must be judged afresh.
            self.upload.take_if(|upload| upload.is_attempt());
            self.doubt();
        }
    }

    /// Hears in which era the record's mirrors have shown that it lacks no removal.
    pub(super) fn hear_whole_in(&mut self, era: Option<Era>) {
        if era == Some(self.vouching.era) {
            self.vouching.sound_in = self.vouching.era;
        }
    }

    /// Hears that all which an admin knows of the group is in force in `era`.
    pub fn hear_word(&mut self, admin: Address, era: Era) {
        let words = &mut self.vouching.words;
        if words.insert(admin, era) == Some(era) {
            return;
        }
        if words.len() > WORDS_MAX {
            let admins = self.view.as_ref().map_or(&[][..], |view| &view.state.admins);
            words.retain(|person, _| admins.iter().any(|admin| admin.address == *person));
        }
        self.doubt();
    }

    /// The other admins for whose word this admin has to wait, each with whether it has come.
    pub fn words_needed(&self, me: Address) -> Vec<(Address, bool)> {
        let admins = self
            .view
            .iter()
            .filter(|view| view.is_admin && !self.is_sound())
            .flat_map(|view| &view.state.admins);
        admins
            .filter(|admin| admin.address != me)
            .map(|admin| (admin.address, self.vouching.has_word_of(&admin.address)))
            .collect()
    }

    /// Whether posts wait for the admins to vouch for the record.
    pub fn awaits_admins(&self) -> bool {
        !self.is_closed() && !self.vouching.is_sound() && self.vouching.chosen_in != Some(self.vouching.era)
    }

    /// Whether the record is known to lack nothing that its swarm has lost.
    pub fn is_sound(&self) -> bool {
        self.vouching.is_sound()
    }

    /// Gives the worker's word for this era. A stepping down that was held for want of it goes ahead.
    pub fn give_word(&mut self, cx: &mut Context<impl CryptoRng>) {
        self.hear_word(cx.me.address(), self.vouching.era);
        let freed = cx.decisions.questions.extract_if(.., |question| question.cause == Cause::OwnWord);
        for Question { wish, made_at, .. } in freed {
            cx.archive.intents.push(Intent { id: cx.random.random(), made_at, wish });
        }
        self.count_intents(cx);
    }

    /// How that word stands.
    pub fn own_word(&self, me: &Address) -> Word {
        if self.is_sound() || !self.is_in() || !self.view.as_ref().is_some_and(|view| view.is_admin) {
            Word::NotNeeded
        } else if self.is_disputed() {
            Word::Disputed
        } else if !self.vouching.has_word_of(me) {
            Word::Asked
        } else if self.vouching.told.is_empty() || self.is_busy() {
            Word::Waiting
        } else {
            Word::Given
        }
    }

    /// Whether the record that was last fetched has every change which this device knows of, or has queued.
    pub fn has_nothing_to_put_back(&self) -> bool {
        !self.is_busy() && !self.queue.is_removing && self.readmitted.is_empty()
    }

    /// The era that the last record opened was marked in.
    pub fn marked_era(&self) -> Option<Era> {
        self.vouching.mark.map(|(Mark::Vouched(era) | Mark::Disputed(era))| era)
    }

    /// Whether an admin was put out who had not vouched for the record, so that none ever will.
    pub fn is_disputed(&self) -> bool {
        self.vouching.mark == Some(Mark::Disputed(self.vouching.era))
    }

    /// Has this device wait for no admin, though somebody who was removed may then read its posts.
    pub fn go_on(&mut self) {
        self.vouching.chosen_in = Some(self.vouching.era);
        self.readmitted.clear();
    }

    /// Hears that the disputed record is gone. Whoever went on with it has not chosen its successor.
    pub(super) fn end_dispute(&mut self) {
        (self.vouching.mark, self.vouching.chosen_in) = (None, None);
        // Its admins' word says nothing of what the other line has lost.
        self.vouching.sound_in = Era::default();
    }

    /// Has this device's word given again, if the group still waits for it.
    pub(super) fn repeat_word(&mut self) {
        if self.forget_told() && !self.vouching.is_sound() {
            self.doubt();
        }
    }

    /// Hears that the invitations after a loss were not sent.
    pub(super) fn forget_invited(&mut self) {
        self.vouching.invited_in = Era::default();
    }

    pub(super) fn forget_told(&mut self) -> bool {
        !std::mem::take(&mut self.vouching.told).is_empty()
    }

    /// Takes the mark of the record in force. An admin who has nothing left to put back gives their word, and calls for
    /// a record if theirs is the last.
    pub(super) fn vouch(&mut self, cx: &mut Context<impl CryptoRng>, group: &Group) {
        let (me, era) = (cx.me.address(), self.vouching.era);
        self.vouching.mark = group.mark();
        if self.vouching.is_sound() {
            self.vouching.sound_in = era;
        }
        let is_settled = !self.is_in_doubt() && cx.archive.intents.is_empty() && cx.archive.lost.is_in(group);
        if !group.is_admin() || !is_settled || !self.can_get_keys() || self.is_disputed() {
            return;
        }
        if !self.vouching.is_sound() {
            let others = Vec::from_iter(other_admins(group, me).filter(|_| self.may_give_word(cx)));
            let untold = others.iter().filter(|admin| !self.vouching.told.contains(admin));
            cx.effects.extend(untold.map(|&admin| Effect::Vouch(admin, era)));
            self.vouching.told = others;
            // Members' lists of their groups may have been lost too.
            if let Some(roster) = group.roster().filter(|_| self.vouching.invited_in != era) {
                cx.effects.extend(
                    roster.into_iter().map(|(person, membership)| Effect::InviteAgain(person, membership)),
                );
                self.vouching.invited_in = era;
            }
        }
        let is_due = self.next_mark(cx, group) != group.mark();
        if let Some(view) = self.view.as_mut().filter(|_| is_due) {
            view.chore.get_or_insert(Chore::Renew);
        }
    }

    /// Holds what would put out an admin who has not given their word, since they may know of the worker's own removal.
    /// Returns the mark for the record after `group`.
    pub(super) fn mark_change(&mut self, cx: &mut Context<impl CryptoRng>, group: &Group) -> Option<Mark> {
        let (me, era) = (cx.me.address(), self.vouching.era);
        if self.founding.is_some() {
            self.vouching.sound_in = era;
        }
        let is_awaited = |admin: &Address| !self.vouching.is_sound() && !self.vouching.has_word_of(admin);
        let awaited =
            Vec::from_iter(other_admins(group, me).filter(|one| group.is_admin() && is_awaited(one)));
        let mut questions = Vec::new();
        for intent in &mut cx.archive.intents {
            carry_forward(group, &mut questions, &intent.wish);
            let ousted = Vec::from_iter(awaited.iter().copied().filter(|admin| intent.wish.ousts(admin)));
            let wish = match intent.wish {
                _ if ousted.is_empty() => continue,
                Wish::Remove(_) | Wish::Demote(_) if !self.awaits_admins() => {
                    return Some(Mark::Disputed(era));
                }
                Wish::Remove(_) => Wish::Remove(ousted),
                Wish::Demote(_) => Wish::Demote(ousted),
                _ => continue,
            };
            intent.wish.strike(wish.people());
            questions.push(Question { wish, made_at: intent.made_at, cause: Cause::Unvouched });
        }
        questions.into_iter().for_each(|question| cx.hold(question));
        // What is still to be made again must be in force before the mark is.
        if cx.archive.intents.is_empty() || self.vouching.is_sound() {
            self.next_mark(cx, group)
        } else {
            group.mark()
        }
    }

    /// Another of the worker's devices may know of a removal, and only they can say that none does. Nor can the device say
    /// whether an addition was meant to undo a removal that its swarm lost.
    fn may_give_word<R>(&self, cx: &Context<R>) -> bool {
        let is_asked = (cx.decisions.questions.iter())
            .any(|question| matches!(question.wish, Wish::Remove(_)) && question.cause == Cause::Overtaken);
        !is_asked && self.vouching.has_word_of(&cx.me.address())
    }

    /// Holds the worker's own stepping down or leave while they cannot give their word, since nobody would wait for it
    /// afterwards. Returns whether there was one.
    pub(super) fn hold_going(&mut self, cx: &mut Context<impl CryptoRng>, group: &Group) -> bool {
        if !group.is_admin() || self.is_sound() || self.is_disputed() || self.may_give_word(cx) {
            return false;
        }
        let me = cx.me.address();
        let leaves =
            cx.archive.intents.extract_if(.., |one| one.wish.shuts_out() && one.wish.ousts(&me)).count();
        if leaves > 0 && self.standing() == Standing::Left {
            self.phase = Phase::new(Standing::Leaving);
        }
        let cause = if cx.decisions.questions.is_empty() { Cause::OwnWord } else { Cause::Behind };
        self.hold_stepping_down(cx, cause) || leaves > 0
    }

    /// Invites those whom records that were put back have admitted since this device invited everybody.
    pub(super) fn invite_latecomers(&self, cx: &mut Context<impl CryptoRng>, group: &Group) {
        if !self.vouching.is_sound() && self.vouching.invited_in == self.vouching.era {
            let (known, roster) = (cx.archive.held.id().number, group.roster().into_iter().flatten());
            let late = roster.filter(|(_, membership)| membership.joined > known);
            cx.effects.extend(late.map(|(person, membership)| Effect::InviteAgain(person, membership)));
        }
    }

    fn next_mark<R>(&self, cx: &Context<R>, group: &Group) -> Option<Mark> {
        let me = cx.me.address();
        let has_all_words = other_admins(group, me).all(|admin| self.vouching.has_word_of(&admin))
            && self.may_give_word(cx)
            && self.readmitted.is_empty();
        let is_vouched = (self.vouching.is_sound() || has_all_words) && !self.is_disputed();
        match self.vouching.era {
            era if is_vouched && era != Era::default() => Some(Mark::Vouched(era)),
            _ => group.mark(),
        }
    }
}

fn other_admins(group: &Group, me: Address) -> impl Iterator<Item = Address> {
    group.state.admins.iter().map(|admin| admin.address).filter(move |admin| *admin != me)
}
