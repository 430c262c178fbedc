//! What a person can ask of a group. It all works offline: a change waits until the swarm has taken its record.

use std::collections::BTreeSet;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_envelope::{Address, Destination};
use swarmpost_group::account::Use;
use swarmpost_group::tracker::{Standing, Tracker};
use swarmpost_group::{ADMINS_MAX, Cause, Charter, LISTED_MAX, Rejection, Wish};
use swarmpost_store::{Among, Keys};
use swarmpost_wire::mail::Refusal;

use super::Kept;
use super::Word;
use super::route::OWN_WORD;
use crate::people::contacts::{About, Group};
use crate::social::{GroupSummary, InputError, Membership};
use crate::{Result, Row, Tx};

/// The most groups that one device reads.
pub const GROUPS_MAX: usize = 250;
/// The most members of one group.
pub const GROUP_MEMBERS_MAX: usize = swarmpost_group::MEMBERS_MAX;

/// What leaving would do to a group, as far as this device knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Leaving {
    /// The group goes on.
    Leaves,
    /// It has no other admin, so it would end. That takes [`Tx::close_group`], unless it has no other member either.
    Closes,
}

impl Tx<'_> {
    /// Makes a group with this worker as its admin and only member, and returns its conversation.
    pub fn create_group(&self, name: &str) -> Result<PublicKey> {
        self.found_group(name, false)
    }

    /// The same, for a group in which only admins and [posters](Tx::add_posters) may post.
    pub fn create_announcement_group(&self, name: &str) -> Result<PublicKey> {
        self.found_group(name, true)
    }

    /// Adds people. Adding a member again sends them a new invitation, and cancels any earlier leave of theirs.
    /// Somebody who is revoked is refused, since they would hold up every colleague's posts.
    pub fn add_members(&self, key: &PublicKey, people: &[Address]) -> Result<()> {
        let (kept, mut members) = (self.administered(key)?, self.members_to_be(key)?);
        people.iter().try_for_each(|person| Destination::Person(*person).check())?;
        members.extend(people);
        if members.len() > GROUP_MEMBERS_MAX {
            return Err(InputError::TooManyMembers.into());
        }
        match self.revoked_among(people)? {
            Some((_, names)) => Err(InputError::AddsRevoked(names).into()),
            None => self.queue_change(kept, Wish::Add(people.to_vec())),
        }
    }

    /// Those of `people` who are revoked, if any, and their names.
    pub fn revoked_among(&self, people: &[Address]) -> Result<Option<(Vec<Address>, String)>> {
        let mut revoked = Vec::new();
        for person in people {
            revoked.extend(self.staff().has_revoked(person)?.then_some(*person));
        }
        if revoked.is_empty() {
            Ok(None)
        } else {
            self.names_text(&revoked, 0).map(|names| Some((revoked, names)))
        }
    }

    /// Removes members, and changes the keys. Until that is in force, this device's posts to the group wait.
    /// If it fails, they are held: see [`Tx::questions`].
    pub fn remove_members(&self, key: &PublicKey, people: &[Address]) -> Result<()> {
        let (kept, members) = (self.administered(key)?, self.members_to_be(key)?);
        if people.contains(&self.identity().address()) {
            return Err(InputError::AdminStays.into());
        }
        self.staff().check_may_go(key, people)?;
        self.check_registrar_stays(key, people)?;
        all_in(&members.iter().copied().chain(self.members(key, GROUP_MEMBERS_MAX)?).collect(), people)?;
        self.queue_end(kept, &members, people, Wish::Remove)
    }

    /// Makes members admins. A team or an all-staff list can have none but its registrar, so there it is [`Tx::add_posters`].
    pub fn add_admins(&self, key: &PublicKey, people: &[Address]) -> Result<()> {
        if self.registrar_of(key)?.is_some_and(|registrar| people != [registrar]) {
            return self.add_posters(key, people);
        }
        let (kept, members) = (self.administered(key)?, self.members_to_be(key)?);
        if BTreeSet::from_iter(self.admins_to_be(key)?.iter().chain(people)).len() > ADMINS_MAX {
            return Err(InputError::Rejected(Rejection::TooManyAdmins).into());
        }
        all_in(&members, people).and_then(|()| self.queue_change(kept, Wish::Promote(people.to_vec())))
    }

    /// Undoes that. This worker may be one of them.
    pub fn remove_admins(&self, key: &PublicKey, people: &[Address]) -> Result<()> {
        let (kept, admins) = (self.administered(key)?, self.admins_to_be(key)?);
        self.check_registrar_stays(key, people)?;
        let present = self.admins(key)?;
        if self.registrar_of(key)?.is_some() && !people.iter().any(|person| present.contains(person)) {
            self.remove_posters(key, people)
        } else if !people.iter().all(|person| admins.contains(person) || present.contains(person)) {
            Err(InputError::NotAnAdmin.into())
        } else if admins.iter().all(|admin| people.contains(admin)) {
            Err(InputError::Rejected(Rejection::LastAdmin).into())
        } else {
            self.queue_end(kept, &admins, people, Wish::Demote)
        }
    }

    /// Gives a group another name, for all its members. It keeps the old one until that is in force.
    pub fn rename_group(&self, key: &PublicKey, name: &str) -> Result<()> {
        let (kept, (name, rivals)) = (self.administered(key)?, self.rivals_for(name, key)?);
        if kept.tracker.entry.name == name {
            // Only the worker's devices have been calling it something else.
            self.set_name(key, Some(self.free_name(&name, key, Use::Chosen)?))?;
        } else if rivals.is_empty() {
            self.free_name(&name, key, Use::Chosen)?;
        }
        self.queue_change(kept, Wish::Rename(name))
    }

    /// Takes up a stranger's group, or one that waits at a limit. For a group that is taken up already, it accepts a
    /// record that a former admin may have made, or that its admins have not vouched for since its swarm's loss.
    pub fn join_group(&self, key: &PublicKey) -> Result<()> {
        let kept = self.groups().get(key)?;
        let is_unproved =
            kept.as_ref().map_or(Ok(None), |kept| self.groups().unproved_route(kept))?.is_some();
        let awaits_news = self.groups().awaits_news(key)?;
        let is_leaving = kept.as_ref().is_some_and(|kept| {
            kept.tracker.is_in() && (kept.tracker.waits_for_admin() || is_unproved || awaits_news)
        });
        let membership = match self.group(key)?.ok_or(InputError::NotAGroup)?.membership {
            // Their leave waits behind their posts.
            Membership::Left if is_leaving => Membership::Active,
            membership => membership,
        };
        match membership {
            Membership::Active if crate::social::is_request(self, key)? => {}
            Membership::Active => {
                kept.iter().try_for_each(|kept| self.groups().end_suspicion(kept))?;
                self.groups().step_in(key, |tracker, cx| {
                    tracker.accept_fork(cx.archive);
                    tracker.go_on();
                    tracker.waive_exposures(cx);
                })?;
                self.groups()
                    .get(key)?
                    .iter_mut()
                    .try_for_each(|kept| self.groups().end_wait_for_sign_outs(kept))?;
                self.groups().go_without_news(key)?;
                self.retry_refused()?;
            }
            Membership::Invited => {
                self.check_room_for_group()?;
                self.groups().update(key, |kept| kept.tracker.join())?;
            }
            _ => return Err(InputError::NotInGroup.into()),
        }
        self.groups().take_up(key)
    }

    /// Gives this admin's word that none of their devices knows of a removal which the group's swarm has lost. Posts go once
    /// every admin has. It counts for no loss that this device has yet to hear of, and is refused if none calls for it.
    pub fn vouch_for_group(&self, key: &PublicKey) -> Result<()> {
        self.group(key)?.ok_or(InputError::NotAGroup)?;
        let mut kept = self.groups().get(key)?.ok_or(InputError::KeysLost)?;
        if !kept.tracker.view.as_ref().ok_or(InputError::KeysLost)?.is_admin {
            return Err(InputError::NotAdmin.into());
        }
        if matches!(self.own_word(key)?, Word::NotNeeded | Word::Disputed) {
            return Err(InputError::NoWordAsked.into());
        }
        self.groups().step(&mut kept, |tracker, cx| tracker.give_word(cx))?;
        self.groups().grant_asks(key)?;
        self.retry_refused()?;
        self.groups().take_up(key)
    }

    /// How the worker's word for a group stands. See [`Tx::vouch_for_group`].
    pub fn own_word(&self, key: &PublicKey) -> Result<Word> {
        self.groups().get(key)?.map_or(Ok(Word::NotNeeded), |kept| self.groups().own_word(&kept))
    }

    /// What leaving would do, once the changes that wait on this device have been made.
    pub fn leaving(&self, key: &PublicKey) -> Result<Leaving> {
        let me = self.identity().address();
        let is_last = self.admins(key)?.contains(&me) && self.admins_to_be(key)? == BTreeSet::from([me]);
        Ok(if is_last { Leaving::Closes } else { Leaving::Leaves })
    }

    /// Leaves a group, once what is queued for it has gone. This never closes it for others: the only admin is refused,
    /// and one who proves to be so later stays, and is asked.
    pub fn leave_group(&self, key: &PublicKey) -> Result<()> {
        self.staff().check_may_go(key, &[self.identity().address()])?;
        self.check_registrar_stays(key, &[self.identity().address()])?;
        let is_active = self.active_group(key).is_ok();
        match is_active && self.leaving(key)? == Leaving::Closes && self.members_to_be(key)?.len() > 1 {
            true => Err(InputError::WouldClose.into()),
            false => self.begin_leaving(key, false),
        }
    }

    /// Leaves a group, and closes it for everyone if it then has no admin.
    pub fn close_group(&self, key: &PublicKey) -> Result<()> {
        self.staff().check_may_go(key, &[self.identity().address()])?;
        self.check_registrar_stays(key, &[self.identity().address()])?;
        self.begin_leaving(key, true)
    }

    pub(crate) fn begin_leaving(&self, key: &PublicKey, may_close: bool) -> Result<()> {
        let group = self.group(key)?.ok_or(InputError::NotAGroup)?;
        match self.groups().get(key)? {
            // The leave is under way, and is asked for again.
            Some(mut kept)
                if group.membership == Membership::Left && self.unfinished_changes(key)? != [0; 3] =>
            {
                self.groups().step(&mut kept, |_, cx| cx.decisions.may_close |= may_close)
            }
            _ if !matches!(group.membership, Membership::Active | Membership::Invited) => {
                Err(InputError::NotInGroup.into())
            }
            Some(mut kept) => self.groups().step(&mut kept, |tracker, cx| {
                cx.decisions.questions.retain(|question| question.cause != Cause::WouldClose);
                cx.decisions.may_close = may_close;
                tracker.begin_leaving();
            }),
            None => self.groups().leave_released(key, group),
        }
    }

    /// Sends the posts that wait for one group to another, in order. Returns their new rows.
    ///
    /// A post that was ever saved stays with the group that it was saved for.
    pub fn move_posts(&self, from: &PublicKey, to: &PublicKey) -> Result<Vec<Row>> {
        self.group(from)?.ok_or(InputError::NotAGroup)?;
        self.check_may_post(to)?;
        // The list has the timers that both groups' posts must get.
        if self.groups().awaits_list()? {
            return Err(InputError::KeysLost.into());
        }
        // Nothing would undo a thief's timer once it had moved.
        self.timers().undo_forged()?;
        let mut names = std::collections::BTreeMap::new();
        let move_one = |row| {
            let record = self.listed(row)?.record;
            let compress = matches!(record.body, swarmpost_store::Body::Chat { compress: true, .. });
            let timer = self.timers().of(row, record.id)?;
            let mut message = self.content(row)?;
            // A correction or a reply follows its post, which gets a new ID.
            message.about =
                message.about.map(|about| *names.get(&(about.author, about.id)).unwrap_or(&about));
            let packed = swarmpost_envelope::Packed::with_compression(&message, compress)?;
            self.cancel(row)?;
            let moved = match self.post_packed(to, packed, message.label.take().as_deref()) {
                // There its label stands for another post.
                Err(crate::Error::Input(InputError::IdReused(_) | InputError::IdRetired)) => self
                    .post_packed(to, swarmpost_envelope::Packed::with_compression(&message, compress)?, None),
                moved => moved,
            }?;
            names.insert((Address(record.from), record.id), self.entry(moved)?.reference());
            timer.map_or(Ok(()), |seconds| self.timers().limit(moved, seconds)).map(|()| moved)
        };
        self.without_stray_revisions(self.db.outbox().never_saved_for(&MailboxId(*from))?)?
            .into_iter()
            .map(move_one)
            .collect()
    }

    /// Has a group's record fetched. A change is judged by the record that the device has, so one that was turned down
    /// may be taken once [`Tx::is_group_checked`].
    pub fn check_group(&self, key: &PublicKey) -> Result<()> {
        self.groups().doubt(key).map(drop)
    }

    /// Whether that record has come.
    pub fn is_group_checked(&self, key: &PublicKey) -> Result<bool> {
        Ok(self.groups().get(key)?.is_none_or(|kept| !kept.tracker.is_in_doubt()))
    }

    /// Where this device stands with a group, or `None` if the conversation is with a person.
    pub fn membership(&self, key: &PublicKey) -> Result<Option<Membership>> {
        Ok(self.group(key)?.map(|group| group.membership))
    }

    /// A group's admins, the longest serving first.
    pub fn admins(&self, key: &PublicKey) -> Result<Vec<Address>> {
        let group = self.group(key)?.ok_or(InputError::NotAGroup)?;
        Ok(match self.groups().get(key)?.map(|kept| kept.tracker) {
            Some(Tracker { view: Some(view), .. }) => {
                view.state.admins.iter().map(|admin| admin.address).collect()
            }
            _ => vec![group.admin],
        })
    }

    /// A group's first admin, or `None` if the conversation is with a person.
    pub fn admin_of(&self, key: &PublicKey) -> Result<Option<Address>> {
        let Some(group) = self.group(key)? else { return Ok(None) };
        Ok(self.admins(key)?.first().copied().or(Some(group.admin)))
    }

    /// The first `limit` members of a group. Only its admins know them if there are over 200.
    pub fn members(&self, key: &PublicKey, limit: usize) -> Result<Vec<Address>> {
        let mut members = match self.groups().get(key)?.map(|kept| kept.tracker) {
            Some(Tracker { view: Some(view), .. }) if !view.state.listed.is_empty() => view.state.listed,
            // Opening a large tree takes too long for a list of conversations.
            Some(Tracker { view: Some(_), .. }) if limit <= LISTED_MAX => Vec::new(),
            Some(tracker @ Tracker { view: Some(_), .. }) => {
                let roster = tracker
                    .group(&self.groups().archive(key)?, &self.keys()?)
                    .and_then(|group| group.roster());
                roster.into_iter().flatten().map(|(person, _)| person).collect()
            }
            Some(tracker) if tracker.is_founding() && !self.groups().has_epochs(key)? => {
                vec![self.identity().address()]
            }
            _ => self.groups().released_members(key)?,
        };
        members.truncate(limit);
        Ok(members)
    }

    /// For one group: how many changes are not yet in force, how many notices are not yet saved, and how many of
    /// those notices a full mailbox has refused.
    pub fn unfinished_changes(&self, key: &PublicKey) -> Result<[u64; 3]> {
        let changes = self.groups().get(key)?.map_or(0, |kept| kept.tracker.changes_waiting());
        let refusals = self.db.groups().refusals::<Refusal>(key)?;
        let full = refusals.values().filter(|refusal| **refusal == Refusal::MailboxFull).count();
        Ok([changes.into(), self.db.groups().unsent_notices(Some(key))?, full as u64])
    }

    /// The names of groups that cannot go on for now, each with the reason.
    pub fn groups_in_trouble(&self) -> Result<Vec<(String, String)>> {
        let mut troubled = Vec::new();
        for kept in self.groups().all()? {
            let tracker = &kept.tracker;
            let may_post = tracker.view.as_ref().is_some_and(|view| view.post_key().is_some());
            let has_loss = tracker.waits_for_admin() || self.groups().unproved_route(&kept)?.is_some();
            let is_held = !tracker.readmitted.is_empty()
                || has_loss && may_post
                || self.groups().awaits_news(&kept.key())?
                || self.groups().are_admins_revoked(&kept)?;
            let is_stopped = tracker.is_in() && (tracker.trouble.is_some() || is_held);
            let mut reasons =
                Vec::from_iter(if is_stopped { self.groups().hold(&kept.key())? } else { None });
            // Others wait for it, whatever this worker's own posts do.
            if self.groups().awaits_own_word(&kept)? {
                reasons.push(OWN_WORD.to_owned());
                reasons.dedup();
            }
            if !reasons.is_empty()
                && let Some(name) = self.about(&kept.key())?.and_then(|about| about.name)
            {
                troubled.extend(reasons.into_iter().map(|reason| (name.clone(), reason)));
            }
        }
        Ok(troubled)
    }

    pub(crate) fn group_summary(&self, key: &PublicKey, group: Group) -> Result<GroupSummary> {
        let kept = self.groups().get(key)?;
        let state = kept.as_ref().and_then(|kept| kept.tracker.view.as_ref()).map(|view| &view.state);
        let texts = |people: &[Address]| {
            people.iter().map(|person| self.address_text(person)).collect::<Result<Vec<_>>>()
        };
        let (admins, is_active) = (self.admins(key)?, group.membership == Membership::Active);
        let may_post = self.check_may_post(key).is_ok();
        let awaits_admins = match kept.as_ref().filter(|kept| kept.tracker.is_in()) {
            Some(kept) => {
                kept.tracker.waits_for_admin()
                    || self.groups().unproved_route(kept)?.is_some()
                    || self.groups().awaits_sign_outs(key)? && !self.groups().is_checking_locks(key)?
                    || self.groups().awaits_news(key)?
            }
            None => false,
        };
        Ok(GroupSummary {
            admin: self.address_text(admins.first().unwrap_or(&group.admin))?,
            admins: texts(&admins)?,
            you_are_admin: is_active && admins.contains(&self.identity().address()),
            posters: texts(&self.posters(key)?)?,
            is_registrars: self.registrar_of(key)?.is_some(),
            may_call_roll: self.may_call_roll(key)?,
            announce: state.is_some_and(|state| state.announce),
            may_post,
            state: group.membership,
            member_count: group.member_count,
            members: texts(&self.members(key, LISTED_MAX)?)?,
            changes_waiting: kept.as_ref().map_or(0, |kept| kept.tracker.changes_waiting()),
            questions: self.questions(key)?,
            leaving: self.leaving(key)?,
            asks_your_word: kept.as_ref().map_or(Ok(false), |kept| self.groups().awaits_own_word(kept))?,
            awaits_admins,
            urgent_waits: if awaits_admins { self.groups().last_urgent(key)? } else { None },
            leave_waits: match kept.as_ref().map(|kept| &kept.tracker) {
                Some(tracker) if !matches!(tracker.standing(), Standing::Leaving | Standing::Left) => false,
                _ => group.membership == Membership::Left && self.unfinished_changes(key)? != [0; 3],
            },
            waiting: if may_post { self.groups().hold(key)? } else { None },
        })
    }

    pub(crate) fn group(&self, key: &PublicKey) -> Result<Option<Group>> {
        Ok(self.about(key)?.and_then(|about| about.group))
    }

    pub(crate) fn check_may_post(&self, key: &PublicKey) -> Result<()> {
        self.active_group(key)?;
        let view = self.groups().get(key)?.and_then(|kept| kept.tracker.view);
        if view.is_some_and(|view| view.state.announce && !view.may_post()) {
            Err(InputError::OnlyAdminsPost.into())
        } else {
            Ok(())
        }
    }

    pub(super) fn group_conversations(&self) -> Result<Vec<(PublicKey, About)>> {
        let mut all = self.db.conversations().list::<About>(Among::Named)?;
        all.retain(|(_, about)| about.group.is_some());
        Ok(all)
    }

    pub(super) fn check_room_for_group(&self) -> Result<()> {
        let groups = self.group_conversations()?.into_iter().filter_map(|(_, about)| about.group);
        let count = groups.filter(|group| group.membership == Membership::Active).count();
        if count < GROUPS_MAX || self.staff().is_registrar()? {
            Ok(())
        } else {
            Err(InputError::TooManyGroups.into())
        }
    }

    fn active_group(&self, key: &PublicKey) -> Result<()> {
        match self.group(key)?.ok_or(InputError::NotAGroup)?.membership {
            Membership::Active => Ok(()),
            Membership::Invited => Err(InputError::NotJoined.into()),
            _ => Err(InputError::NotInGroup.into()),
        }
    }

    fn found_group(&self, name: &str, announce: bool) -> Result<PublicKey> {
        self.found_group_with(name, self.random(|random| random.random()), announce)
    }

    pub(super) fn found_group_with(&self, name: &str, nonce: [u8; 16], announce: bool) -> Result<PublicKey> {
        let key = Charter::new(self.identity(), nonce).conversation();
        let name = self.free_name(name, &key, Use::Chosen)?;
        self.found_named(&name, name.clone(), nonce, announce)
    }

    /// Its members are told `name`, whatever this device calls it.
    pub(super) fn found_named(
        &self,
        name: &str,
        here: String,
        nonce: [u8; 16],
        announce: bool,
    ) -> Result<PublicKey> {
        self.check_room_for_group()?;
        let (me, charter) = (self.identity().address(), Charter::new(self.identity(), nonce));
        let key = charter.conversation();
        let mut tracker = Tracker::new(charter, name, Standing::Member, self.wall());
        tracker.found(announce);
        self.put_about(&key, &About { name: Some(here), ..About::default() })?;
        self.groups().note_founding(&key, Some(announce))?;
        // The worker's other devices hear of it by an invitation.
        self.queue_change(Kept::new(tracker, me), Wish::Add(vec![me])).map(|()| key)
    }

    /// A group that this worker may change, and takes up by changing it.
    pub(super) fn administered(&self, key: &PublicKey) -> Result<Kept> {
        self.active_group(key)?;
        self.groups().take_up(key)?;
        let Some(kept) = self.groups().get(key)? else {
            // Only the admin's device tracks a released group, until it has a mailbox with a record.
            let has_moved = self
                .db
                .mailboxes()
                .all()?
                .iter()
                .any(|one| matches!(one.keys, Keys::Group(of) if of == *key));
            let is_founder = self.group(key)?.is_some_and(|group| group.admin == self.identity().address());
            let is_anothers = self.groups().has_epochs(key)? && !has_moved && !is_founder;
            return Err(if is_anothers { InputError::NotAdmin } else { InputError::KeysLost }.into());
        };
        match &kept.tracker.view {
            Some(view) if !view.is_admin => Err(InputError::NotAdmin.into()),
            None if !kept.tracker.is_founding() && !kept.must_move => Err(InputError::KeysLost.into()),
            _ => Ok(kept),
        }
    }

    /// A group's members once the changes that wait are made.
    pub(crate) fn members_to_be(&self, key: &PublicKey) -> Result<BTreeSet<Address>> {
        let mut members = BTreeSet::from_iter(self.members(key, GROUP_MEMBERS_MAX)?);
        for wish in self.groups().archive(key)?.wishes() {
            match wish {
                Wish::Add(people) => members.extend(people),
                Wish::Remove(people) => people.iter().for_each(|person| _ = members.remove(person)),
                _ => {}
            }
        }
        Ok(members)
    }

    /// The same for its admins.
    fn admins_to_be(&self, key: &PublicKey) -> Result<BTreeSet<Address>> {
        let mut admins = BTreeSet::from_iter(self.admins(key)?);
        // The archive of a large group is too much to open for a list of conversations.
        if self.groups().get(key)?.is_some_and(|kept| kept.tracker.is_changing()) {
            for wish in self.groups().archive(key)?.wishes() {
                match wish {
                    Wish::Promote(people) => admins.extend(people),
                    Wish::Add(_) | Wish::AddPosters(_) | Wish::RemovePosters(_) => {}
                    _ => wish.people().iter().for_each(|person| _ = admins.remove(person)),
                }
            }
        }
        Ok(admins)
    }

    /// Queues `wish` for those of `people` who would stay otherwise. For the others it waits already.
    pub(super) fn queue_end(
        &self,
        kept: Kept,
        staying: &BTreeSet<Address>,
        people: &[Address],
        wish: fn(Vec<Address>) -> Wish,
    ) -> Result<()> {
        let new = Vec::from_iter(people.iter().copied().filter(|person| staying.contains(person)));
        if new.is_empty() && !people.is_empty() { Ok(()) } else { self.queue_change(kept, wish(new)) }
    }

    pub(super) fn queue_change(&self, mut kept: Kept, wish: Wish) -> Result<()> {
        self.groups().step(&mut kept, |tracker, cx| {
            let id = cx.random.random();
            tracker.want(cx, id, wish);
        })
    }
}

pub(super) fn all_in(members: &BTreeSet<Address>, people: &[Address]) -> Result<()> {
    if people.iter().all(|person| members.contains(person)) {
        Ok(())
    } else {
        Err(InputError::NotAMember.into())
    }
}
