//! How an admin's device comes to read the lock of a member who has signed devices out. The member says so only once, so
//! their word is kept until it can be judged, and word that has expired unread is taken to be anybody's.

use std::collections::BTreeSet;

use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_group::LISTED_MAX;
use swarmpost_store::{Mailbox, Setting};

use super::{Groups, Kept, setting};
use crate::Result;
use crate::letters::take::short_hash;
use crate::social::{is_request, is_stranger};

/// Strangers who say that they have signed devices out, and are in no group that the worker is known to administer.
const UNPLACED: Setting<Vec<Address>> = Setting::new("unplaced sign-outs");
/// Anyone can say so. The oldest gives way.
const UNPLACED_MAX: usize = 1024;
/// For each group: how much of the worker's own mail had expired unread when its members' locks were last asked for.
const EXPIRED: Setting<u64> = Setting::new("expired before the locks in");
/// Contacts who have written since the worker's mailbox was last read to its end. Their letters may come before word
/// that earlier mail has expired.
const WRITERS: Setting<BTreeSet<Address>> = Setting::new("contacts who have just written");
/// For each group: the members whose sign-out notes its admin has seen, and whose locks have yet to be read.
const NOTED: Setting<BTreeSet<Address>> = Setting::new("sign-outs noted in");

impl Groups<'_> {
    /// Hears of a sign-out note. Only the member's lock says which key shuts the device out, so posts wait for that.
    pub(super) fn check_sign_out(self, key: &PublicKey, member: Address) -> Result<()> {
        if !self.0.members_to_be(key)?.contains(&member) {
            return Ok(());
        }
        let mut noted = self.0.setting(setting(NOTED, key))?.unwrap_or_default();
        noted.insert(member);
        self.0.set_setting(setting(NOTED, key), &noted)?;
        self.0.locks().look(member)?;
        self.await_locks(key, [member])
    }

    pub(super) fn awaits_sign_outs(self, key: &PublicKey) -> Result<bool> {
        Ok(self.0.setting(setting(NOTED, key))?.is_some())
    }

    /// Ends that wait once the locks have been read.
    pub(super) fn review_sign_outs(self, kept: &mut Kept) -> Result<()> {
        let Some(noted) = self.0.setting(setting(NOTED, &kept.key()))? else { return Ok(()) };
        let members = self.0.members_to_be(&kept.key())?;
        for member in noted.intersection(&members).filter(|_| kept.is_administered()) {
            if self.0.locks().is_open(member)? {
                return Ok(());
            }
        }
        self.end_wait_for_sign_outs(kept)
    }

    /// Ends it regardless.
    pub(super) fn end_wait_for_sign_outs(self, kept: &mut Kept) -> Result<()> {
        if !self.awaits_sign_outs(&kept.key())? {
            return Ok(());
        }
        self.0.db.remove_setting(setting(NOTED, &kept.key()))?;
        kept.tracker.doubt();
        self.put(kept).and_then(|()| self.0.retry_refused())
    }

    /// Hears that somebody has signed devices out. The group that they name may be any in which they last saw the worker
    /// as an admin.
    pub(crate) fn hear_sign_out(self, from: Address, named: Option<PublicKey>) -> Result<()> {
        let groups = self.with_any(&BTreeSet::from([from]))?;
        if !groups.is_empty()
            || !is_stranger(self.0, &from)?
            || named.map_or(Ok(false), |group| self.administers(&group))?
        {
            self.0.locks().look(from)?;
            self.0.courier().hear_sign_out(from)?;
            return groups.iter().try_for_each(|key| self.await_locks(key, [from]));
        }
        let mut unplaced = self.0.setting(UNPLACED)?.unwrap_or_default();
        unplaced.retain(|other| *other != from);
        unplaced.push(from);
        unplaced.drain(..unplaced.len().saturating_sub(UNPLACED_MAX));
        self.0.set_setting(UNPLACED, &unplaced)
    }

    /// Acts on the sign-outs that a group's record has just shown to be this device's affair.
    pub(super) fn place_sign_outs(self, kept: &Kept, was_plain_member: bool) -> Result<()> {
        let key = kept.key();
        if !kept.is_administered() {
            return Ok(());
        }
        if was_plain_member && !self.0.locks().latest_keys()?.is_empty() {
            // The record was opened without the keys that people have moved to.
            self.doubt(&key)?;
        }
        self.seek_missed_in(&key)?;
        let unplaced = self.0.setting(UNPLACED)?.unwrap_or_default();
        if unplaced.is_empty() {
            return Ok(());
        }
        let members = self.0.members_to_be(&key)?;
        let (due, rest): (Vec<_>, Vec<_>) = unplaced.into_iter().partition(|one| members.contains(one));
        if due.is_empty() {
            return Ok(());
        }
        self.0.set_setting(UNPLACED, &rest)?;
        due.into_iter().try_for_each(|person| self.hear_sign_out(person, Some(key)))
    }

    /// Has the lock of somebody read who has just been invited, since they may have signed devices out before. Reading it
    /// any sooner would tie their mailbox to the record. Of a crowd, each says so when they connect.
    pub(super) fn check_newcomer(self, key: &PublicKey, person: Address) -> Result<()> {
        let tx = self.0;
        // The book tells of a colleague's sign-out.
        if tx.staff().vouches_for(&person)?
            || tx.locks().is_open(&person)?
            || tx.db.groups().has_more_unsent_notices(key, LISTED_MAX)?
        {
            return Ok(());
        }
        tx.locks().look(person)
    }

    /// Whether the worker is a group's admin, and locks are being read that may call for a new key.
    pub fn is_reading_locks(self, key: &PublicKey) -> Result<bool> {
        Ok(self.0.locks().is_looking()? && self.administers(key)?)
    }

    /// Hears of a new message, which may be a contact's.
    pub(crate) fn note_contacts_letter(self, from: Address) -> Result<()> {
        // The book tells of a colleague's sign-out.
        if from == self.0.identity().address()
            || !self.0.is_contact(&from)?
            || self.0.staff().vouches_for(&from)?
        {
            return Ok(());
        }
        let mut writers = self.0.setting(WRITERS)?.unwrap_or_default();
        if !writers.insert(from) {
            return Ok(());
        }
        self.0.set_setting(WRITERS, &writers).and_then(|()| self.check_after_expiry(from))
    }

    /// Has a contact's lock read, once for each time that the worker's mail has expired unread.
    fn check_after_expiry(self, contact: Address) -> Result<()> {
        let tx = self.0;
        let expired = tx.db.mailboxes().find(&tx.identity().mailbox())?.map_or(0, |own| own.expired);
        let name = short_hash(contact.as_bytes(), format!("checked after {expired} expired").as_bytes());
        if expired == 0 || tx.db.seen().contains(&name)? {
            return Ok(());
        }
        tx.db.seen().add(&name, None)?;
        tx.locks().look(contact)
    }

    /// Hears that a mailbox has been read to its end.
    pub(super) fn seek_missed_sign_outs(self, mailbox: &Mailbox) -> Result<()> {
        if let Some(writers) = self.0.setting(WRITERS)? {
            self.0.db.remove_setting(WRITERS)?;
            writers.into_iter().try_for_each(|contact| self.check_after_expiry(contact))?;
        }
        let all = if mailbox.expired > 0 { self.all()? } else { Vec::new() };
        all.iter().filter(|kept| kept.is_administered()).try_for_each(|kept| self.seek_missed_in(&kept.key()))
    }

    /// Has every member's lock read, if more of the worker's own mail has expired unread.
    fn seek_missed_in(self, key: &PublicKey) -> Result<()> {
        let (tx, me) = (self.0, self.0.identity().address());
        let expired = tx.db.mailboxes().find(&me.mailbox())?.map_or(0, |own| own.expired);
        if expired == tx.setting(setting(EXPIRED, key))?.unwrap_or(0) || is_request(tx, key)? {
            return Ok(());
        }
        tx.set_setting(setting(EXPIRED, key), &expired)?;
        let mut members = tx.members_to_be(key)?;
        members.remove(&me);
        // A large group's locks take far longer than anything waits for them.
        if members.len() >= LISTED_MAX {
            return members.into_iter().try_for_each(|person| tx.locks().sweep(person));
        }
        members.iter().try_for_each(|person| tx.locks().look(*person))?;
        self.await_locks(key, members)
    }
}
