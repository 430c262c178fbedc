//! Groups on a device: each one's [`Tracker`] in the store, and all that follows from it.
//!
//! `docs/protocol/groups.md` explains the protocol, and `swarmpost-group` holds its rules.

mod authors;
mod backed_up;
mod claims;
mod commands;
mod copies;
mod eras;
mod events;
mod for_staff;
mod hearing;
mod invitations;
pub(crate) mod jobs;
mod joiners;
mod leaves;
mod list;
mod mending;
mod naming;
mod news;
mod notices;
mod other_books;
mod owed;
mod pages;
mod posted_notes;
mod questions;
mod rebuilt_books;
mod released;
mod released_list;
mod roles;
mod room;
mod route;
mod sign_outs;
pub(crate) mod staff;
mod stored;
mod strangers;
mod suspicion;
mod tasks;
mod timer;
mod unproved;

use std::collections::BTreeSet;

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, Random};
use swarmpost_envelope::Address;
use swarmpost_group::tracker::{Context, Effect, Pieces, Standing, Tracker, View};
use swarmpost_group::{EventKind, Exposure, LISTED_MAX};
use swarmpost_store::{Keys, Mailbox, Setting};

pub use crate::jobs::{Answered, Task, TaskName, Urgency};
pub use commands::{GROUP_MEMBERS_MAX, GROUPS_MAX, Leaving};
pub use events::{GroupEvent, GroupEventKind};
use for_staff::Revocations;
pub(crate) use mending::Whole;
use notices::{Answer, Notice, Rank};
pub use owed::{Owed, OwedKind};
pub(crate) use pages::Asked;
pub(crate) use route::Route;
use suspicion::Evidence;
pub use swarmpost_group::tracker::Word;

use crate::people::contacts::{About, Group};
use crate::social::Membership;
use crate::{Result, Row, Tx};

/// For each group: see [`Context::waived`].
const WAIVED: Setting<BTreeSet<Exposure>> = Setting::new("waived in");

/// For each group: the record in which the device first saw that the worker was out, until they are back.
const OUT_IN: Setting<u32> = Setting::new("first seen to be out of");

/// One group's own of a setting that each has.
fn setting<T>(what: Setting<T>, key: &PublicKey) -> Setting<T> {
    what.of(HEXLOWER.encode(&key.0))
}

/// One group on this device.
#[derive(Serialize, Deserialize)]
pub(crate) struct Kept {
    pub tracker: Tracker,
    /// Who brought the worker in, which decides whether it is a request.
    inviter: Address,
    /// Invitations that are answered once the group is on the worker's list.
    answers: Vec<Answer>,
    /// The group's own name when the device last took a name from it.
    named_after: String,
    /// Whether it is a released group of this worker's, which this device has yet to carry over.
    must_move: bool,
    /// Whether it is closed, and has been read to its end.
    is_read_out: bool,
    /// Posts that were refused while the worker could not post. They may be long out of date, so the worker is asked.
    refused_posts: Vec<Row>,
}

impl Kept {
    fn new(tracker: Tracker, inviter: Address) -> Self {
        let named_after = tracker.entry.name.clone();
        Self {
            tracker,
            inviter,
            answers: Vec::new(),
            named_after,
            must_move: false,
            is_read_out: false,
            refused_posts: Vec::new(),
        }
    }

    fn key(&self) -> PublicKey {
        self.tracker.entry.charter.conversation()
    }

    /// Whether its posts wait for somebody else.
    fn is_blocked(&self) -> bool {
        self.tracker.trouble.is_some()
            || !self.tracker.readmitted.is_empty()
            || self.tracker.waits_for_admin()
    }

    /// `None` until a record has shown that.
    fn may_post(&self) -> Option<bool> {
        self.tracker.view.as_ref().map(View::may_post).or(self.tracker.is_out().then_some(false))
    }

    fn membership(&self) -> Membership {
        match self.tracker.standing() {
            Standing::Invited => Membership::Invited,
            Standing::Removed => Membership::Removed,
            _ if self.tracker.view.as_ref().is_some_and(|view| view.state.closed) => Membership::Closed,
            Standing::Member => Membership::Active,
            Standing::Leaving | Standing::Left | Standing::Gone => Membership::Left,
        }
    }
}

/// What the engine, and the rest of this crate, need of groups.
#[derive(Clone, Copy)]
pub struct Groups<'a>(&'a Tx<'a>);

impl Tx<'_> {
    /// The engine's way to groups.
    pub fn groups(&self) -> Groups<'_> {
        Groups(self)
    }
}

impl Groups<'_> {
    /// Lets a tracker take one step, stores all that changed, and carries out its effects.
    fn step<T>(
        self,
        kept: &mut Kept,
        work: impl FnOnce(&mut Tracker, &mut Context<Random>) -> T,
    ) -> Result<T> {
        let (tx, key) = (self.0, kept.key());
        self.notice_copy()?;
        let before = (self.archive(&key)?, self.decisions(&key)?);
        let (mut archive, mut decisions) = before.clone();
        let was_gone = kept.tracker.standing() == Standing::Gone;
        let (has_other_devices, inherited) =
            (tx.has_other_devices()? || self.is_list_in_doubt()?, self.inherited()?);
        let is_reader = kept.tracker.view.as_ref().is_some_and(|view| !view.is_admin && !view.may_post());
        let me = tx.keys()?;
        let keys = match is_reader {
            true => {
                tx.locks().moves(&me.address())?.latest().map(|own| (me.address(), own)).into_iter().collect()
            }
            false => tx.locks().latest_keys()?,
        };
        let (revoked, is_strangers) = (Revocations::of(tx, kept)?, crate::social::is_request(tx, &key)?);
        // A later note would show a stranger that the worker is online. Their lock shows anybody when they moved.
        let hides_sign_out = is_strangers && !tx.locks().has_just_moved()?;
        let waived_before = tx.setting(setting(WAIVED, &key))?.unwrap_or_default();
        let (mut waived, posted) = (waived_before.clone(), self.posted_notes(&key)?);
        let has_posts = tx.outgoing().has_mail(&MailboxId(key))?;
        let has_recent_post = kept.tracker.is_time_to_renew(tx.wall()) && self.has_recent_post(&key)?;
        let (value, mut effects) = tx.random(|random| {
            let mut cx = Context {
                me: &me,
                keys: &keys,
                revoked: &revoked,
                posted: &posted,
                waived: &mut waived,
                hides_sign_out,
                has_posts,
                has_recent_post,
                archive: &mut archive,
                pieces: &mut tx.pieces(&key),
                decisions: &mut decisions,
                now: tx.wall(),
                has_other_devices,
                inherited: &inherited,
                random,
                effects: Vec::new(),
            };
            kept.tracker.check_removal(&mut cx);
            (work(&mut kept.tracker, &mut cx), cx.effects)
        });
        revoked.check()?;
        if waived != waived_before {
            tx.set_setting(setting(WAIVED, &key), &waived)?;
        }
        if let Some(view) = &kept.tracker.view
            && self.take_lost_removal(kept)?
            && view.is_admin
        {
            effects.push(kept.tracker.hold_forgotten_removal(&mut decisions));
        }
        self.settle_rename(kept, &before.0, &before.1)?;
        if decisions != before.1 {
            self.put_decisions(&key, decisions)?;
        }
        if archive != before.0 {
            self.store_archive(&key, &archive)?;
            self.review_posted_notes(&key, &archive)?;
        }
        if is_strangers {
            kept.tracker.put_off_chores(&archive);
            effects.retain(|effect| {
                !matches!(
                    effect,
                    Effect::InviteAgain(..)
                        | Effect::AwaitAnswer(..)
                        | Effect::Vouch(..)
                        | Effect::CheckLeaver(_)
                        | Effect::CheckSignOut(_)
                )
            });
            // A stranger could call for any number of repeats, so their group is told of a leave only once.
            let is_told = effects.iter().any(|effect| matches!(effect, Effect::Leave(..)));
            if is_told && was_gone || kept.tracker.has_said_goodbye() {
                effects.retain(|effect| !was_gone || !matches!(effect, Effect::Leave(..)));
                kept.tracker.set_aside();
            }
        }
        self.put(kept)?;
        let rank = if effects.len() > LISTED_MAX { Rank::OneOfCrowd } else { Rank::Invitation };
        for effect in effects {
            match effect {
                Effect::Invite(person, membership) => self.invite(kept, person, membership, rank)?,
                Effect::InviteAgain(person, membership) => {
                    self.invite_again(kept, person, membership, rank)?
                }
                Effect::AwaitAnswer(person, membership) => self.await_answer(kept, person, membership)?,
                Effect::Vouch(admin, era) => self.notify(&key, admin, Notice::Vouch { group: key, era })?,
                Effect::Leave(admins, membership) => {
                    // The worker's other devices hear of it too.
                    let mut told = admins.into_iter().chain([tx.identity().address()]);
                    told.try_for_each(|person| {
                        self.notify(&key, person, Notice::Leave { group: key, membership })
                    })?;
                }
                Effect::CheckLeaver(person) => self.check_leaver(&key, person)?,
                Effect::CheckSignOut(person) => self.check_sign_out(&key, person)?,
                Effect::Uninvite(people) => {
                    self.withdraw_invitations(&key, &people)?;
                    self.tell_released_of_removal(&key, &people)?;
                }
                Effect::Show(step) => {
                    let mut leaves = step.events.iter().filter(|event| event.kind == EventKind::Left);
                    leaves.try_for_each(|event| tx.staff().hear_of_leavers(kept, &event.people))?;
                    self.log_step(&key, step)?
                }
                Effect::Rejected(why) => self.log(&key, GroupEventKind::Rejected, Some(why.to_string()))?,
                Effect::Held(what) => self.log(&key, GroupEventKind::Held, Some(tx.question_text(&what)?))?,
                Effect::Forked => {
                    self.suspect(kept, Evidence::Record)?;
                    self.log(&key, GroupEventKind::Undone, None)?
                }
                Effect::Overruled => self.log(&key, GroupEventKind::Undone, None)?,
            }
        }
        Ok(value)
    }

    /// Stores a group, and brings into line its conversation, whether it is read, its posts and the worker's list.
    fn put(self, kept: &mut Kept) -> Result<()> {
        let (tx, key) = (self.0, kept.key());
        let (old, about) = (self.get(&key)?, tx.about(&key)?.unwrap_or_default());
        if old.as_ref().and_then(Kept::may_post) == Some(false) && kept.may_post() == Some(true) {
            // That record may have had their new membership already, so that only its invitation was missing.
            let joined = kept.tracker.membership().map(|membership| membership.joined);
            if joined > tx.setting(setting(OUT_IN, &key))? {
                kept.refused_posts = tx.db.outbox().never_saved_for(&MailboxId(key))?;
            }
            tx.db.remove_setting(setting(OUT_IN, &key))?;
        }
        let Tracker { entry, view, .. } = &kept.tracker;
        // A close that a swarm lost may have been overtaken.
        kept.is_read_out &= view.as_ref().is_some_and(|view| view.state.closed);
        let is_renamed = std::mem::replace(&mut kept.named_after, entry.name.clone()) != entry.name;
        let name = match about.name {
            Some(name) if !is_renamed => name,
            _ => tx.name_like(&entry.name, &key, &kept.inviter)?,
        };
        let count =
            view.as_ref().map(|view| view.state.count).or(about.group.map(|group| group.member_count));
        let (admin, nonce, membership) = (kept.inviter, entry.charter.nonce, kept.membership());
        tx.put_about(
            &key,
            &About {
                name: Some(name),
                group: Some(Group { admin, nonce, membership, member_count: count.unwrap_or(1) }),
                ..about
            },
        )?;
        self.store(kept)?;
        // It may be older than a loss that this device saw before it heard of the group.
        if old.is_none() && !self.unproved_stubs()?.is_empty() {
            self.suspect(kept, Evidence::Stub)?;
        }
        if !kept.tracker.is_busy() {
            *tx.pieces(&key) = Pieces::default();
        }

        match (old.as_ref().map(|old| &old.tracker), kept.tracker.standing()) {
            (Some(old), Standing::Removed) if old.is_in() => {
                self.log(&key, GroupEventKind::YouWereRemoved, None)?;
                // It says whether the worker left, from another device.
                self.check_list()?;
                // And the lock, whether this device has been shut out of everything.
                if tx.locks().own_lock()?.is_some()
                    && tx.access()? == crate::social::Access::SignedIn
                    && !tx.is_lock_open()?
                {
                    tx.check_lock()?;
                }
            }
            (Some(old), Standing::Gone) if old.standing() == Standing::Removed => {
                self.retract_removal(&key)?
            }
            // Their leaf had only been sealed to a key that this device lacked.
            (Some(old), Standing::Member)
                if old.standing() == Standing::Removed && old.membership() == kept.tracker.membership() =>
            {
                self.retract_removal(&key)?
            }
            _ => {}
        }
        if !kept.tracker.is_founding() && old.as_ref().is_some_and(|old| old.tracker.is_founding()) {
            self.note_founding(&key, None)?;
        }
        if !kept.tracker.is_in() {
            self.close_epochs(&key)?;
        } else if kept.tracker.can_get_keys() && old.as_ref().is_some_and(|old| !old.tracker.can_get_keys()) {
            tx.incoming().unbar_files(&entry.charter.mailbox)?;
        }
        if old.as_ref().is_none_or(|old| old.tracker.entry != *entry) {
            self.list_is_behind()?;
        }
        self.follow_timer(old.as_ref(), kept)?;
        if old.as_ref().is_some_and(Kept::is_blocked)
            && !kept.is_blocked()
            && tx.outgoing().has_mail(&MailboxId(key))?
        {
            // Its posts may count as refused, and a sync would end before they have gone.
            tx.retry_refused()?;
        }
        let known = |kept: &Kept| kept.tracker.reading().map(|view| view.known);
        let is_read = known(kept).is_some() && !kept.is_read_out && !self.may_have_earlier_posts(&key)?;
        let (mailboxes, name) = (tx.db.mailboxes(), entry.charter.mailbox);
        let was_read = mailboxes.is_reading(&name)?;
        match (was_read, is_read) {
            (false, true) => mailboxes.start(&Mailbox::new(name, Keys::Group(key)))?,
            (true, false) => mailboxes.stop(&name)?,
            _ => {}
        }
        let last_key = |kept: &Kept| kept.tracker.keys.last().cloned();
        let has_new_key = old.as_ref().and_then(last_key) != last_key(kept);
        if has_new_key || old.as_ref().and_then(known) != known(kept) {
            tx.staff().hear_of_record(&key, has_new_key)?;
        }
        let mut changes = tx.changes.borrow_mut();
        changes.mailboxes |= was_read != is_read || old.as_ref().and_then(known) != known(kept);
        changes.outbox.push(MailboxId(key));
        changes.groups = true;
        Ok(())
    }

    /// Changes a group, if there is one.
    fn update(self, key: &PublicKey, work: impl FnOnce(&mut Kept)) -> Result<()> {
        self.get(key)?.map_or(Ok(()), |mut kept| {
            work(&mut kept);
            self.put(&mut kept)
        })
    }

    /// Hears that a mailbox has been read to its end.
    pub(crate) fn reached_end(self, mailbox: &Mailbox) -> Result<()> {
        if let Keys::Group(key) = &mailbox.keys {
            self.hear_whole(key, Evidence::Cursor)?;
        }
        match mailbox.keys {
            Keys::Group(key)
                if self.0.group(&key)?.is_some_and(|group| group.membership == Membership::Closed) =>
            {
                // The page may be from before the close, if another process has fetched the record.
                let closed_in = self.reader(&key)?.map_or(0, |(_, known)| known.id.number);
                match self.turns(&key)?.get(&closed_in) {
                    Some(&first) if mailbox.cursor.number + 1 < first => Ok(()),
                    Some(_) => self.update(&key, |kept| kept.is_read_out = true),
                    None => self.doubt(&key).map(drop),
                }
            }
            Keys::Group(_) => Ok(()),
            Keys::Shared(_) => self.epoch_ended(&mailbox.name),
            Keys::Person(_) => self.seek_missed_sign_outs(mailbox).and_then(|()| self.move_released()),
        }
    }

    /// Hears that items were gone before they were fetched.
    pub(crate) fn missed(self, mailbox: &MailboxId) -> Result<()> {
        // Invitations, and word from the worker's other devices, may have been among them.
        if *mailbox == self.0.identity().mailbox() {
            self.read_list_again()
        } else {
            self.forget_echoes(mailbox)
        }
    }
}
