//! Groups that version 0.1 made. Each had a mailbox for each set of keys, called an epoch.
//!
//! Nothing is written to those any more. They are read in order, and the admin's device then gives the group a record.

use std::collections::BTreeSet;

use serde::Deserialize;
use swarmpost_base::{MailboxId, PublicKey, codec};
use swarmpost_envelope::{Address, Destination, GroupId, GroupKeys, MailboxKeys};
use swarmpost_group::account::Subject;
use swarmpost_group::tracker::{Decisions, Standing, Tracker};
use swarmpost_group::{Charter, MembershipId};
use swarmpost_store::{Body, Phase, Setting, To};

use super::{Groups, Kept, Notice};
use crate::people::contacts::{About, Group};
use crate::social::Membership;
use crate::{Result, Row};

const VERSION: u8 = 1;
/// The conversation that held outgoing notices. It is of small order, so it is nobody's address.
const NOTICES: PublicKey = PublicKey([0; 32]);

/// Present once the worker's own mailbox has been read to its end by this release.
const CAUGHT_UP: Setting<bool> = Setting::new("caught up since upgrading");

#[derive(Deserialize)]
enum Released {
    Welcome { nonce: [u8; 16], name: String, keys: GroupKeys, joining: bool },
    Members { count: u32, listed: Vec<Address> },
    Close { removed: Vec<Address> },
    Leave { group: PublicKey },
    Ask,
    Out { group: PublicKey, closed: bool },
}

impl Groups<'_> {
    /// When a released store is first opened: its posts wait for their groups to move, and its notices to groups go.
    pub(crate) fn adopt_released(self) -> Result<()> {
        let (tx, me) = (self.0, self.0.identity().address());
        for row in tx.db.messages().rows_of(&NOTICES)? {
            let listed = tx.listed(row)?;
            let is_unsent = listed.phase == Phase::UnderWay;
            if is_unsent && matches!(listed.record.to, Some(To::Person)) {
                continue;
            }
            if let Body::Group(notice) = &listed.record.body
                && let Ok(Released::Close { removed }) = codec::decode_versioned(VERSION, notice)
                && let Some((key, ..)) = self.epoch_at(&listed.record.mailbox)?.filter(|_| is_unsent)
            {
                for person in removed {
                    match person == me {
                        // Members must still learn that the group has ended, so it is moved and then closed.
                        true => self.set_membership(&key, Membership::Left)?,
                        false => self.notify(&key, person, Notice::Removed { group: key })?,
                    }
                }
            }
            tx.erase(row)?;
        }
        for (place, row, key) in tx.db.first_groups().queued_posts()? {
            self.requeue(&key, row)?;
            // No attempt is open yet, so it can keep its place.
            tx.db.first_groups().restore_place(row, place)?;
        }
        for key in tx.db.first_groups().all()? {
            self.track_if_own(&key)?;
            self.open_next_epoch(&key)?;
        }
        Ok(())
    }

    /// Acts on a released notice.
    pub(super) fn hear_released(self, mailbox: &MailboxId, from: Address, notice: &[u8]) -> Result<()> {
        let (is_personal, me) = (*mailbox == self.0.identity().mailbox(), self.0.identity().address());
        let is_admin_of = |key: &PublicKey| self.is_founder(&from, key);
        let epoch = self.epoch_at(mailbox)?.filter(|(.., is_open)| *is_open);
        match (codec::decode_versioned(VERSION, notice), epoch) {
            (Ok(Released::Welcome { nonce, name, keys, joining }), _) if is_personal => {
                self.hear_welcome(from, nonce, &name, &keys, joining)
            }
            (Ok(Released::Leave { group }), _) if is_personal && from != me => {
                self.hear_leave(from, &group, MembershipId::FIRST)
            }
            (Ok(Released::Out { group, closed }), _) if is_personal => {
                self.hear_out(from, &group, if closed { Membership::Closed } else { Membership::Removed })
            }
            (Ok(Released::Members { count, listed }), Some((key, number, _))) if is_admin_of(&key)? => {
                self.hear_members(&key, number, count, &listed)
            }
            (Ok(Released::Close { removed }), Some((key, number, _))) if is_admin_of(&key)? => {
                let is_last = self.newest_epoch(&key)? == number;
                if removed.contains(&from) {
                    self.end_released(&key, Membership::Closed)?;
                } else if removed.contains(&me) && is_last {
                    self.end_released(&key, Membership::Removed)?;
                }
                removed.iter().try_for_each(|person| self.unlist_released(&key, person, number))?;
                self.close_epoch(&key, mailbox)
            }
            _ => Ok(()),
        }
    }

    /// Hears that the worker is no longer in a released group.
    pub(super) fn hear_out(self, from: Address, key: &PublicKey, membership: Membership) -> Result<()> {
        if self.is_founder(&from, key)? { self.end_released(key, membership) } else { Ok(()) }
    }

    /// Tells those of `people` who were in a released group that they are out. They may never have had an invitation
    /// to its record, and would wait for one.
    pub(super) fn tell_released_of_removal(self, key: &PublicKey, people: &[Address]) -> Result<()> {
        if !self.is_founder(&self.0.identity().address(), key)? {
            return Ok(());
        }
        let released = BTreeSet::from_iter(self.released_members(key)?);
        let mut told = people.iter().filter(|person| released.contains(person));
        told.try_for_each(|person| self.notify(key, *person, Notice::Removed { group: *key }))
    }

    fn is_founder(self, person: &Address, key: &PublicKey) -> Result<bool> {
        Ok(self.0.group(key)?.is_some_and(|group| GroupId::new(person, &group.nonce).conversation() == *key))
    }

    /// The group that a released mailbox is of, and whether posts there are shown.
    pub(crate) fn released_at(self, mailbox: &MailboxId) -> Result<Option<(PublicKey, bool)>> {
        Ok(self.epoch_at(mailbox)?.map(|(key, _, is_open)| (key, is_open)))
    }

    /// Posts whose echo may be what expired have been seen by others, and must not be sent again.
    pub(super) fn forget_echoes(self, mailbox: &MailboxId) -> Result<()> {
        let Some((key, ..)) = self.epoch_at(mailbox)? else { return Ok(()) };
        Ok(self.0.db.first_groups().take_unechoed(&key).map(drop)?)
    }

    /// Nothing more will come to a released mailbox, so its end is as good as a `Close`.
    pub(super) fn epoch_ended(self, mailbox: &MailboxId) -> Result<()> {
        self.epoch_at(mailbox)?.map_or(Ok(()), |(key, ..)| self.close_epoch(&key, mailbox))
    }

    /// Whether a released group of this worker's takes no change until its mailboxes, and the worker's own, are read.
    pub fn awaits_reading(self, key: &PublicKey) -> Result<bool> {
        Ok(self.get(key)?.is_some_and(|kept| kept.must_move))
    }

    /// Hears that the worker's own mailbox has been read to its end, and with it every released notice there.
    pub(super) fn move_released(self) -> Result<()> {
        if self.0.db.first_groups().all()?.is_empty() || self.0.db.setting(CAUGHT_UP)? == Some(true) {
            return Ok(());
        }
        self.0.db.set_setting(CAUGHT_UP, &true)?;
        self.all()?.into_iter().try_for_each(|kept| self.move_if_ready(kept))
    }

    pub(super) fn leave_released(self, key: &PublicKey, group: Group) -> Result<()> {
        self.end_released(key, Membership::Left)?;
        // With posts to send, the worker leaves once the group has moved and those have gone.
        match self.0.db.outbox().rows_for(&MailboxId(*key))?.is_empty() {
            true => {
                self.notify(key, group.admin, Notice::Leave { group: *key, membership: MembershipId::FIRST })
            }
            false => Ok(()),
        }
    }

    pub(super) fn released_members(self, key: &PublicKey) -> Result<Vec<Address>> {
        Ok(self.0.db.first_groups().members(key)?.into_iter().map(Address).collect())
    }

    /// Takes someone off the list, unless they were added after `epoch`.
    pub(super) fn unlist_released(self, key: &PublicKey, person: &Address, epoch: u32) -> Result<()> {
        let gone = self.0.db.first_groups().unlist(key, &person.0, epoch.into())?;
        self.change_released(key, |group| group.member_count = group.member_count.saturating_sub(gone.into()))
    }

    pub(super) fn has_epochs(self, key: &PublicKey) -> Result<bool> {
        Ok(self.0.db.first_groups().newest_epoch(key)?.is_some())
    }

    /// Whether posts may still wait in a released mailbox, which come before those in the group's new one. A new
    /// device finds the new mailbox on the list, but the released ones only in the worker's mail.
    pub(super) fn may_have_earlier_posts(self, key: &PublicKey) -> Result<bool> {
        Ok(self.has_open_epoch(key)? || !self.0.has_synced()? && self.is_listed_as_moved(key)?)
    }

    fn is_listed_as_moved(self, key: &PublicKey) -> Result<bool> {
        Ok(self.0.fact(&Subject::Moved(*key))?.is_some())
    }

    /// Hears that the worker's own mailbox has been read to its end for the first time.
    pub(crate) fn start_moved(self) -> Result<()> {
        for key in self.all()?.iter().map(Kept::key) {
            if self.is_listed_as_moved(&key)? {
                self.update(&key, |_| {})?;
            }
        }
        Ok(())
    }

    fn has_open_epoch(self, key: &PublicKey) -> Result<bool> {
        Ok(self.0.db.first_groups().has_open_epoch(key)?)
    }

    pub(super) fn close_epochs(self, key: &PublicKey) -> Result<()> {
        self.0
            .db
            .first_groups()
            .close_epochs(key)?
            .iter()
            .try_for_each(|mailbox| self.0.stop_reading(mailbox))
    }

    fn hear_welcome(
        self,
        admin: Address,
        nonce: [u8; 16],
        name: &str,
        keys: &GroupKeys,
        joining: bool,
    ) -> Result<()> {
        let (tx, key) = (self.0, GroupId::new(&admin, &nonce).conversation());
        let (about, is_tracked) = (tx.about(&key)?.unwrap_or_default(), self.get(&key)?.is_some());
        let may_join = match about.group.map(|group| group.membership) {
            Some(Membership::Active) => true,
            Some(Membership::Left | Membership::Removed) => joining && !is_tracked,
            Some(_) => false,
            None => {
                !tx.about(&admin.0)?.is_some_and(|about| about.blocked) && tx.check_room_for_group().is_ok()
            }
        };
        let is_anothers = tx.db.mailboxes().find(&keys.mailbox())?.is_some()
            && about.group.is_none()
            && !self.has_epochs(&key)?;
        // Nothing checks the authors in a released mailbox, so a founder who is no longer an admin opens none.
        let is_former = about.group.is_some() && !tx.admins(&key)?.contains(&admin);
        if !may_join
            || is_former
            || is_anothers
            || self.epoch_at(&keys.mailbox())?.is_some_and(|(of, ..)| of != key)
        {
            return Ok(());
        }
        if is_tracked {
            self.list_has_news()?;
        } else {
            let group = about.group.unwrap_or(Group {
                admin,
                nonce,
                membership: Membership::Active,
                member_count: 1,
            });
            let name = Some(about.name.map_or_else(|| tx.name_like(name, &key, &admin), Ok)?);
            tx.put_about(
                &key,
                &About { name, group: Some(Group { membership: Membership::Active, ..group }), ..about },
            )?;
        }
        tx.db.first_groups().add_epoch(&key, keys.epoch(), &keys.mailbox(), keys)?;
        self.track_if_own(&key)?;
        self.open_next_epoch(&key)
    }

    /// Within an epoch the list only grew. Across epochs, each `Close` has named whom it removed.
    fn hear_members(self, key: &PublicKey, epoch: u32, count: u32, listed: &[Address]) -> Result<()> {
        if self.newest_epoch(key)? > epoch {
            return Ok(());
        }
        for person in listed {
            self.0.db.first_groups().list(key, &person.0, epoch)?;
        }
        // Everyone from an earlier epoch who stayed is on this one's first list, even if its `Close` has expired.
        for person in
            self.released_members(key)?.iter().filter(|person| !listed.is_empty() && !listed.contains(person))
        {
            self.0.db.first_groups().unlist(key, &person.0, i64::from(epoch) - 1)?;
        }
        let known = self.released_members(key)?.len() as u32;
        self.change_released(key, |group| {
            group.member_count = if listed.is_empty() { count.max(known) } else { known }
        })
    }

    fn close_epoch(self, key: &PublicKey, mailbox: &MailboxId) -> Result<()> {
        self.0.db.first_groups().close_epoch(mailbox)?;
        self.0.stop_reading(mailbox)?;
        self.open_next_epoch(key)
    }

    /// Reads the oldest epoch that is left. After the last, sends again the posts that nobody was shown.
    fn open_next_epoch(self, key: &PublicKey) -> Result<()> {
        let (tx, group) = (self.0, self.0.group(key)?);
        if group.is_none_or(|group| group.membership != Membership::Active) {
            self.close_epochs(key)?;
        }
        if let Some(keys) = tx.db.first_groups().open_epoch(key)? {
            tx.read_with(&MailboxKeys::Group(keys))?;
        } else {
            tx.db
                .first_groups()
                .take_unechoed(key)?
                .into_iter()
                .try_for_each(|row| self.requeue(key, row))?;
        }
        self.get(key)?.map_or(Ok(()), |kept| self.move_if_ready(kept))
    }

    fn requeue(self, key: &PublicKey, row: Row) -> Result<()> {
        self.0.db.first_groups().forget_echo(row)?;
        self.0.unless_rejected(|| self.0.redirect(row, &Destination::Members(*key))).map(drop)
    }

    fn track_if_own(self, key: &PublicKey) -> Result<()> {
        let (tx, me) = (self.0, self.0.identity());
        let Some(About { name: Some(name), group: Some(group), .. }) = tx.about(key)? else { return Ok(()) };
        let is_open = matches!(group.membership, Membership::Active | Membership::Left);
        if !is_open || group.admin != me.address() || self.get(key)?.is_some() {
            return Ok(());
        }
        let mut tracker = Tracker::new(Charter::new(me, group.nonce), &name, Standing::Member, tx.wall());
        if group.membership == Membership::Left {
            // That release had one admin, whose leaving closed the group.
            self.put_decisions(key, Decisions { may_close: true, ..Decisions::default() })?;
            tracker.begin_leaving();
        }
        self.put(&mut Kept { must_move: true, ..Kept::new(tracker, me.address()) })
    }

    fn move_if_ready(self, mut kept: Kept) -> Result<()> {
        let (tx, key) = (self.0, kept.key());
        let (mut members, count) =
            (self.released_members(&key)?, tx.group(&key)?.map_or(0, |group| group.member_count));
        let is_read = tx.db.setting(CAUGHT_UP)? == Some(true) && !self.has_open_epoch(&key)?;
        // A device that was restored from the phrase never learnt a list of over 200, and would lock the rest out.
        let is_whole = members.len() >= count as usize || kept.tracker.view.is_some();
        if !(kept.must_move && is_read && is_whole) {
            return self.put(&mut kept);
        }
        kept.must_move = false;
        let version = (u64::from(self.newest_epoch(&key)?) << 32 | members.len() as u64).to_be_bytes();
        members.push(tx.identity().address());
        self.step(&mut kept, |tracker, cx| tracker.carry_over(cx, version, members))
    }

    fn end_released(self, key: &PublicKey, membership: Membership) -> Result<()> {
        match self.get(key)? {
            // Another of the admin's devices closed it.
            Some(kept) if kept.must_move && kept.tracker.view.is_none() => self.0.db.groups().remove(key)?,
            Some(_) => return Ok(()),
            None => {}
        }
        self.set_membership(key, membership)?;
        self.open_next_epoch(key)
    }

    fn set_membership(self, key: &PublicKey, membership: Membership) -> Result<()> {
        self.change_released(key, |group| group.membership = membership)
    }

    fn change_released(self, key: &PublicKey, change: impl FnOnce(&mut Group)) -> Result<()> {
        let Some(mut about) = self.0.about(key)? else { return Ok(()) };
        about.group.as_mut().map(change);
        self.0.changes.borrow_mut().outbox.push(MailboxId(*key));
        self.0.put_about(key, &about)
    }

    fn epoch_at(self, mailbox: &MailboxId) -> Result<Option<(PublicKey, u32, bool)>> {
        Ok(self.0.db.first_groups().epoch_at(mailbox)?)
    }

    fn newest_epoch(self, key: &PublicKey) -> Result<u32> {
        Ok(self.0.db.first_groups().newest_epoch(key)?.unwrap_or(0))
    }
}
