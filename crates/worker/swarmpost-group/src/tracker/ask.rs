//! What a tracker asks next, and what it makes of the answer to an upload.

use std::collections::BTreeSet;

use rand::CryptoRng;
use swarmpost_base::{SigningKey, WallTime};
use swarmpost_envelope::Address;
use swarmpost_wire::held::Held;
use swarmpost_wire::record::{Known, Put, Shelves};

use super::{
    Archive, Ask, Context, Effect, Parting, Pieces, Standing, Tracker, Trouble, Upload, Uploaded,
    is_time_to_repeat,
};
use crate::change::Plan;
use crate::tree::Start;
use crate::{Cause, Group, Intent, Outcome, Rejection, Secret, Wish};

impl Tracker {
    /// Whether [`Tracker::ask`] has anything to do.
    pub fn is_due(&self, now: WallTime) -> bool {
        self.standing() != Standing::Invited
            && (self.is_busy() || self.awaits_mirror() || self.is_time_to_renew(now))
    }

    /// Whether it has work besides what the calendar brings.
    pub fn is_busy(&self) -> bool {
        self.is_in_doubt() || self.is_changing() || self.trouble.is_some() || self.upload.is_some()
    }

    /// Whether this device has a record to make.
    pub fn is_changing(&self) -> bool {
        let has_chore = self.view.as_ref().is_some_and(|view| view.is_admin && view.chore.is_some());
        self.queue.intents > 0 || self.founding.is_some() || has_chore
    }

    /// Whether a week has passed since this device last saw to the record's lease.
    pub fn is_time_to_renew(&self, now: WallTime) -> bool {
        let is_open = self.view.as_ref().is_none_or(|view| !view.state.closed);
        let cares = matches!(self.standing(), Standing::Member | Standing::Leaving | Standing::Left);
        cares && is_open && is_time_to_repeat(self.renewed_at, now)
    }

    /// The next request. Until it is answered, this returns the same one.
    pub fn ask(&mut self, cx: &mut Context<impl CryptoRng>) -> Option<Ask> {
        let needs_key = cx.has_posts && self.draws_key();
        if !self.is_due(cx.now) && !needs_key {
            return None;
        }
        let is_sure = !self.is_in_doubt() && self.trouble.is_none();
        if self.upload.is_none() && is_sure && self.is_changing() {
            self.plan_change(cx);
        }
        if self.upload.is_none() && is_sure && needs_key {
            self.plan_key_note(cx);
        }
        if self.upload.is_none() && is_sure && self.is_time_to_renew(cx.now) {
            self.renewed_at = cx.now;
            self.repeat_word();
            match self.standing() {
                Standing::Left => self.leave(),
                _ if cx.has_recent_post => {}
                _ => self.send_again(cx.archive.held.id().number, Shelves::default()),
            }
        }
        if let Some(upload) = &self.upload {
            let held =
                cx.archive.attempt.as_ref().filter(|_| upload.is_attempt()).unwrap_or(&cx.archive.held);
            *cx.pieces = Pieces {
                of: (held.id(), upload.base, upload.lacking),
                puts: held.upload(upload.base, upload.lacking),
            };
            match self.next_piece(cx.pieces) {
                Some(ask) => return Some(ask),
                // A repair has lost the archive.
                None => self.give_up_upload(),
            }
        }
        self.look(cx.archive).map(|(known, doubts)| Ask::Get(known, doubts))
    }

    /// What [`Ask::Get`] would have, if the record is wanted. [`Tracker::ask`] ends an upload first.
    pub fn look(&self, archive: &Archive) -> Option<(Known, u32)> {
        let held = self.view.as_ref().map(|view| view.known).filter(|known| known.id == archive.held.id());
        let known = match self.fetch.whole {
            Some(shelves) => Known { shelves, ..Known::default() },
            // With no shelves the answer is the record alone, which says which to ask for.
            None => held.unwrap_or_default(),
        };
        (self.is_in_doubt() || self.trouble.is_some() || self.awaits_mirror())
            .then_some((known, self.fetch.doubts))
    }

    /// The next request, if it is one of `pieces`.
    pub fn next_piece(&self, pieces: &Pieces) -> Option<Ask> {
        let upload = self
            .upload
            .as_ref()
            .filter(|upload| pieces.of == (upload.record, upload.base, upload.lacking))?;
        let (put, key) = (
            pieces.puts.get(usize::from(upload.piece))?.clone().into(),
            SigningKey::from_seed(upload.reader.0),
        );
        Some(match upload.of {
            Uploaded::Held => Ask::Put(put, key, None),
            Uploaded::Attempt(_) => Ask::Put(put, key, Some(self.era())),
            Uploaded::Rival(receipt) => Ask::PutRival(put, key, receipt),
        })
    }

    /// Whether the swarm has taken some pieces of an upload, and more are to go.
    pub fn is_amid_upload(&self) -> bool {
        self.upload.as_ref().is_some_and(|upload| upload.piece > 0)
    }

    /// Hears that the swarm took a piece that is not the last.
    pub fn piece_taken(&mut self, put: &Put) {
        if let Some(upload) = self.upload.as_mut().filter(|upload| upload.awaits(put)) {
            upload.piece += 1;
        }
    }

    /// Hears whether the swarm took a piece. Any refusal has the record fetched, and the upload planned afresh.
    pub fn put_answered(&mut self, cx: &mut Context<impl CryptoRng>, put: &Put, is_taken: bool) {
        let Some(upload) = self.upload.as_ref().filter(|upload| upload.awaits(put)) else { return };
        if !is_taken {
            // A rival is tried again at the pace of a group that is stuck: the swarm may well say the same.
            return if matches!(upload.of, Uploaded::Rival(_)) {
                self.upload = None
            } else {
                self.give_up_upload()
            };
        }
        if !put.last {
            return self.piece_taken(put);
        }
        self.renewed_at = cx.now;
        let carried = self.upload.take().and_then(|upload| Some((upload.carried()?, upload.reader)));
        if let Some(((carried, reader), next)) = carried.zip(cx.archive.attempt.take()) {
            let group = self.open(cx.me, &next).ok();
            self.settle_attempt(cx, group.as_ref(), next.id().number, &carried);
            match group {
                Some(group) => {
                    let has_new_key = group.has_new_key();
                    self.adopt(cx, group, Shelves::default());
                    if has_new_key {
                        self.fetch.awaits_mirror = true;
                        self.await_turns();
                    }
                }
                None => {
                    self.shut_out(cx, next.id().number);
                    cx.archive.parting = Some(Parting(Some((next, reader))));
                }
            }
        }
    }

    /// Hears that the swarm has no room for a piece. Changes are rejected, so that a removal need not wait behind them.
    pub fn put_too_large(&mut self, cx: &mut Context<impl CryptoRng>, put: &Put) {
        let Some(upload) = self.upload.take_if(|upload| upload.record == put.record.id()) else { return };
        cx.archive.attempt = None;
        match upload.carried().filter(|_| self.founding.is_none()) {
            Some(carried) => {
                self.settle(
                    cx,
                    None,
                    &Vec::from_iter(carried.into_iter().map(|(id, _)| (id, Err(Rejection::NoRoom)))),
                );
            }
            None => self.trouble = Some(Trouble::NoRoom),
        }
    }

    /// Sends the record that is held to a swarm that has record `base`, without the shelves `lacking`.
    pub(super) fn send_again(&mut self, base: u32, lacking: Shelves) {
        self.upload = self.view.as_ref().map(|view| Upload {
            record: view.known.id,
            base,
            lacking,
            piece: 0,
            reader: view.read.clone(),
            of: Uploaded::Held,
        });
    }

    /// Uploads `next`, which follows the record of `group` and ends the intents that it has `carried`.
    pub(super) fn attempt(
        &mut self,
        archive: &mut Archive,
        group: &Group,
        next: Held,
        reader: &SigningKey,
        carried: Vec<Outcome>,
    ) {
        let (record, base, reader) = (next.id(), group.held.id().number, Secret(*reader.seed()));
        let (lacking, of) = (Shelves::default(), Uploaded::Attempt(carried));
        self.upload = Some(Upload { record, base, lacking, piece: 0, reader, of });
        archive.attempt = Some(next);
    }

    /// The attempt is kept, since an earlier try may have been taken.
    fn give_up_upload(&mut self) {
        self.upload = None;
        self.doubt();
    }

    fn plan_change(&mut self, cx: &mut Context<impl CryptoRng>) {
        let charter = &self.entry.charter;
        let founding =
            self.founding.map(|announce| Group::founding(cx.me, charter.nonce, &self.entry.name, announce));
        let Some(group) = founding.or_else(|| self.group(cx.archive, cx.me)) else {
            return if self.is_in() && self.view.is_some() { self.doubt() } else { self.shut_out(cx, 0) };
        };
        let group = group.doubting_leaves(cx.keys);
        if self.plan_merge(cx, &group) {
            return;
        }
        if self.founding.is_none() {
            self.reconcile_move(cx, &group);
            self.hold_inherited(cx, &group);
        }
        let mark = self.mark_change(cx, &group);
        self.hold_going(cx, &group);
        let start = self.next_post.map(|number| Start::new(number, self.era()));
        let registrar = self.entry.charter.registrar();
        let adds_guest = |wish: &Wish| matches!(wish, Wish::Add(people) if people.iter().any(|person| cx.revoked.is_guest(person)));
        let plan = Plan {
            adds_guest: registrar.is_some() && cx.archive.wishes().any(adds_guest),
            me: cx.me,
            mark,
            start,
            nonce: Some(self.entry.charter.nonce),
            oldest: self.oldest,
            known: cx.archive.lost.ids().collect(),
            keys: cx.keys,
            registrar,
            overruled: None,
        };
        let Some(changed) = group.change_by(&plan, &cx.archive.intents, cx.random) else {
            self.fetch.whole = Some(group.shelves());
            return;
        };
        cx.archive.intents = changed.intents;
        changed.questions.into_iter().for_each(|question| cx.hold(question));
        cx.effects.extend(
            changed.admitted.into_iter().map(|(person, membership)| Effect::Invite(person, membership)),
        );
        self.settle(cx, Some(&group), &changed.settled);
        if self.hold_going(cx, &group)
            || !cx.decisions.questions.is_empty() && self.hold_stepping_down(cx, Cause::Behind)
        {
            return self.plan_change(cx);
        }
        if let Some((next, reader)) = changed.next {
            self.attempt(cx.archive, &group, next, &reader, changed.carried);
        } else if let Some(view) = &mut self.view {
            view.chore = None;
            self.vouch(cx, &group);
        }
    }

    /// Another of the admin's devices moved a released group first. If it knew less, the difference is made up.
    fn reconcile_move(&mut self, cx: &mut Context<impl CryptoRng>, group: &Group) {
        let Some((version, roster)) = cx.archive.moving.zip(group.roster()) else { return };
        cx.archive.moving = None;
        let steps = group.steps();
        let moved_as = steps
            .first()
            .filter(|step| step.number == 1)
            .and_then(|step| step.intents.first())
            .map(|(id, _)| id);
        let place = cx.archive.intents.iter().position(|intent| intent.id == version);
        let Some(place) = place.filter(|_| moved_as != Some(&version)) else { return };
        let intent = cx.archive.intents.remove(place);
        if let Wish::Add(people) = intent.wish
            && moved_as.is_some_and(|theirs| *theirs < version)
        {
            let mut missing = BTreeSet::from_iter(people);
            let first_admitted = roster
                .iter()
                .filter(|(person, membership)| membership.joined == 1 && *person != cx.me.address());
            let extra: Vec<Address> = first_admitted
                .map(|(person, _)| *person)
                .filter(|person| !missing.contains(person))
                .collect();
            let named_since = steps.iter().flat_map(|step| &step.events).flat_map(|event| &event.people);
            named_since
                .chain(roster.iter().map(|(person, _)| person))
                .for_each(|person| _ = missing.remove(person));
            let wishes = [
                (version, Wish::Remove(extra)),
                (version.map(|byte| !byte), Wish::Add(Vec::from_iter(missing))),
            ];
            cx.archive.intents.splice(place..place, wishes.map(|(id, wish)| Intent { id, wish, ..intent }));
        }
        self.count_intents(cx);
    }
}
