//! What a person's replies come to. Each is weighed by when it was saved, against all that is now known of their lock.
//!
//! No verdict is stored, so the order in which the caller hears of replies, sign-outs and revocations does not matter.

use std::collections::BTreeSet;
use std::time::Duration;

use swarmpost_base::WallTime;
use swarmpost_envelope::Address;

use super::heard::{Heard, Origin, Said};
use super::replies::{Answers, Given};
use super::versions::Order;
use super::{Safety, SafetyCalls, Version};
use crate::Result;
use crate::table::{Kind, Table};

/// By person, until their lock has been read: when the first reply that waits for it was saved.
const UNCHECKED_SINCE: Table<WallTime> = Table::new(Kind::RepliesUnchecked);
const OTHERS_MAX: usize = 8;
/// A device is seized some time before its owner is revoked.
const SEIZED_BEFORE: Duration = Duration::from_hours(24);

#[derive(Clone, Copy, PartialEq)]
enum Weight {
    Sound,
    /// It was sound, and an earlier program saw it replaced.
    Replaced,
    Unchecked,
    Revoked,
    SignedOut,
}

/// What a board says of one person.
#[derive(Default, PartialEq)]
pub(super) struct Verdict {
    pub has_it: bool,
    pub shown: Option<Given>,
    /// The versions of the order that they have had, and those that they have answered.
    pub had: BTreeSet<Version>,
    pub answered: BTreeSet<Version>,
    pub is_disputed: bool,
    pub is_signed_out: bool,
    /// Whether it may change once their lock has been read.
    pub is_unchecked: bool,
    /// Their other calls for help that had a note or a position. A thief may have replaced them.
    pub others: Vec<Given>,
    /// Earlier words of the call for help that is shown, with the note or position that it lacks.
    pub recalled: Vec<Given>,
}

impl Verdict {
    pub fn state(&self) -> Safety {
        match &self.shown {
            Some(given) if given.needs_help => Safety::NeedsHelp,
            Some(_) => Safety::Safe,
            None if self.has_it => Safety::HasIt,
            None => Safety::Silent,
        }
    }

    /// "Safe" counts only under the words in force. A call for help stands under any.
    pub fn state_under(&self, order: &Order) -> Safety {
        match self.state() {
            Safety::NeedsHelp => Safety::NeedsHelp,
            Safety::Safe if order.is_seen_in(self.answered.iter().copied()) => Safety::Safe,
            _ if order.is_seen_in(self.had.iter().copied()) => Safety::HasIt,
            _ => Safety::Silent,
        }
    }

    /// Only its author's own word, given in knowledge of it, ends a call for help.
    fn of(all: &[(Weight, &Said)], wrongly_ended: Option<Given>) -> Self {
        let given = |weights: &'static [Weight]| {
            all.iter().filter(|(weight, _)| weights.contains(weight)).filter_map(|it| it.1.word.given())
        };
        let sound = Answers::from_iter(given(&[Weight::Sound]));
        // Whoever has a device that is shut out must not call its owner safe, or say that they are elsewhere.
        let need = |weights| {
            let needs = given(weights).filter(|given| given.needs_help);
            Answers::from_iter(needs.chain(given(&[Weight::Sound]))).0.pop().filter(|given| given.needs_help)
        };
        let (standing, doubted) = (need(&[]), need(&[Weight::Unchecked, Weight::Revoked]));
        let listed: &[_] = match standing {
            Some(_) => &[Weight::Sound, Weight::Replaced],
            None => &[Weight::Sound, Weight::Replaced, Weight::Revoked, Weight::Unchecked],
        };
        let unmarked = standing.or(doubted).or(wrongly_ended);
        let signed_out = need(&[Weight::SignedOut]).filter(|_| unmarked.is_none());
        let is_signed_out = signed_out.is_some();
        let need_shown = unmarked.or(signed_out);
        let beside = Answers::from_iter(sound.0.iter().chain(&need_shown));
        let is_disputed = beside.is_disputed() || need_shown.is_some() && !beside.needs_help();
        let (shown, mut others) = (need_shown.or(sound.in_force().cloned()), Vec::new());
        let first = given(listed).filter(|given| given.needs_help && given.has_details()).take(OTHERS_MAX);
        for given in first.cloned().chain(need(&[Weight::Unchecked]).filter(Given::has_details)) {
            if !shown.iter().chain(&others).any(|it| (it.at, it.answer()) == (given.at, given.answer())) {
                others.push(given);
            }
        }
        let has = |wanted| all.iter().any(|(weight, _)| *weight == wanted);
        let has_it = shown.is_some() || has(Weight::Sound);
        let answered = BTreeSet::from_iter(sound.versions().chain(shown.as_ref().map(|it| it.version)));
        let receipts =
            all.iter().filter(|(weight, _)| *weight == Weight::Sound).map(|it| it.1.word.version());
        let had = receipts.chain(answered.iter().copied()).collect();
        let recalled = shown.as_ref().map(|it| it.completed_by(given(&[Weight::Sound]))).unwrap_or_default();
        Self {
            has_it,
            recalled,
            shown,
            had,
            answered,
            is_disputed,
            is_signed_out,
            is_unchecked: has(Weight::Unchecked),
            others,
        }
    }

    /// That of somebody who is not known to have moved or been revoked, and whose lock is not being read.
    pub fn unquestioned(heard: &Heard) -> Self {
        Self::of(&Vec::from_iter(heard.replies.iter().map(|said| (said.face_value(), said))), None)
    }
}

impl Said {
    fn face_value(&self) -> Weight {
        match self.origin {
            Origin::Endorser(_) | Origin::Counted => Weight::Sound,
            Origin::Replaced => Weight::Replaced,
            Origin::SignedOut => Weight::SignedOut,
        }
    }
}

/// The last sound call for help, and when a sound "safe" that ended it was saved.
fn last_ended(all: &[(Weight, &Said)]) -> Option<(Given, WallTime)> {
    let sound = all.iter().filter(|(weight, _)| matches!(weight, Weight::Sound | Weight::Replaced));
    let answers = sound.filter_map(|(_, said)| Some((said.word.given()?, said.saved_at)));
    let need = Answers::from_iter(answers.clone().map(|it| it.0).filter(|given| given.needs_help)).0.pop()?;
    let ended_at = answers.filter(|(given, _)| given.replaces(&need)).map(|(_, at)| at).min()?;
    Some((need, ended_at))
}

impl SafetyCalls<'_> {
    pub(super) fn judge(self, heard: &Heard) -> Result<Verdict> {
        let (tx, person) = (self.0, &heard.person);
        let mut verdict = self.verdict(person, &self.weigh(heard)?)?;
        verdict.is_unchecked |= !heard.replies.is_empty() && tx.staff().is_being_dated(person)?;
        Ok(verdict)
    }

    fn verdict(self, person: &Address, all: &[(Weight, &Said)]) -> Result<Verdict> {
        let wrongly_ended = match last_ended(all) {
            Some((need, at)) if self.0.staff().was_revoked_by(person, at + SEIZED_BEFORE)? => Some(need),
            _ => None,
        };
        Ok(Verdict::of(all, wrongly_ended))
    }

    fn weigh(self, Heard { person, replies, .. }: &Heard) -> Result<Vec<(Weight, &Said)>> {
        let (staff, mut all) = (self.0.staff(), Vec::new());
        let (unchecked, revoked) = (self.unchecked_since(person)?, staff.revoked_since(person)?);
        for said in replies {
            let is_since = |time: Option<WallTime>| time.is_some_and(|time| time <= said.saved_at);
            let weight = match said.origin {
                Origin::Endorser(key) if staff.was_signed_out(person, key, said.saved_at)? => {
                    Weight::SignedOut
                }
                Origin::Endorser(_) if is_since(revoked) => Weight::Revoked,
                Origin::Endorser(_) if is_since(unchecked) => Weight::Unchecked,
                _ => said.face_value(),
            };
            all.push((weight, said));
        }
        Ok(all)
    }

    /// The place of a reply that the verdict can do without. The first and the last are spared, since a thief's come after the true ones.
    pub(super) fn least_needed(self, heard: &Heard) -> Result<usize> {
        let (weighed, middle) = (self.weigh(heard)?, heard.replies.len() / 2);
        let trusted = Vec::from_iter(heard.replies.iter().map(|said| (said.face_value(), said)));
        let without = |place: Option<usize>| {
            [&weighed, &trusted].map(|all| {
                let mut left = all.clone();
                place.map(|place| left.remove(place));
                // Without a link of a long chain, the answers before it would stand again.
                let sound = left.iter().filter(|it| it.0 == Weight::Sound).filter_map(|it| it.1.word.given());
                (Verdict::of(&left, None), last_ended(&left), Answers::from_iter(sound))
            })
        };
        let (whole, mut places) = (without(None), (middle..heard.replies.len()).chain((0..middle).rev()));
        Ok(places.find(|place| without(Some(*place)) == whole).unwrap_or(middle))
    }

    /// Has a new reply wait for its sender's lock, if that is being read or may put it in doubt.
    pub(super) fn check_lock(self, from: Address, said: &Said) -> Result<()> {
        let (tx, Origin::Endorser(key)) = (self.0, said.origin) else { return Ok(()) };
        // So their lock is read if they are later heard to have moved or been revoked.
        tx.staff().note_writer(&from)?;
        let moves = tx.locks().moves(&from)?;
        let lacks_key = moves.latest().is_some_and(|(_, latest)| key != Some(latest));
        // It may have overtaken word of its sender's next sign-out.
        if lacks_key
            && key.is_some_and(|key| moves.keys().all(|it| it != key))
            && !tx.locks().is_open(&from)?
        {
            tx.locks().look(from)?;
        }
        if tx.locks().is_open(&from)?
            || tx.staff().has_revoked(&from)?
            || tx.staff().was_signed_out(&from, key, said.saved_at)?
        {
            let since = UNCHECKED_SINCE.get(tx, from.as_bytes())?.unwrap_or(said.saved_at).min(said.saved_at);
            UNCHECKED_SINCE.put(tx, from.as_bytes(), &since)?;
            tx.staff().want_dates(from)?;
            self.note_lock(from)?;
        } else if lacks_key {
            tx.staff().want_dates(from)?;
        }
        Ok(())
    }

    /// Hears that more is known of somebody's lock.
    pub(crate) fn note_lock(self, person: Address) -> Result<()> {
        let is_waiting = self.unchecked_since(&person)?.is_some();
        if is_waiting { Ok(()) } else { UNCHECKED_SINCE.remove(self.0, person.as_bytes()) }
    }

    fn unchecked_since(self, person: &Address) -> Result<Option<WallTime>> {
        let tx = self.0;
        let Some(since) = UNCHECKED_SINCE.get(tx, person.as_bytes())? else { return Ok(None) };
        Ok((tx.locks().is_open(person)? || !tx.staff().is_dated(person)?).then_some(since))
    }
}
