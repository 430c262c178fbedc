//! How an admin's device comes to read the lock of a member who has signed devices out. The member says so only once, so
//! their word is kept until it can be judged, and word that has expired unread is taken to be anybody's.

use std::collections::BTreeSet;

use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_group::LISTED_MAX;
use swarmpost_store::{Mailbox, Setting};

use super::{Groups, Kept, setting};
use crate::Result;
use crate::social::{is_request, is_stranger};
use crate::take::short_hash;

/// Strangers who say that they have signed devices out, and are in no group that the worker is known to administer.
const UNPLACED: Setting<Vec<Address>> = Setting::new("unplaced sign-outs");
/// Anyone can say so. The oldest gives way.
const UNPLACED_MAX: usize = 1024;
/// For each group: how much of the worker's own mail had expired unread when its members' locks were last asked for.
const EXPIRED: Setting<u64> = Setting::new("expired before the locks in");
/// Contacts who have written since the worker's mailbox was last read to its end. Their letters may come before word
/// that earlier mail has expired.
const WRITERS: Setting<BTreeSet<Address>> = Setting::new("contacts who have just written");

impl Groups<'_> {
    /// Hears that somebody has signed devices out. The group that they name may be any in which they last saw the worker
    /// as an admin.
    pub(in crate::social) fn hear_sign_out(self, from: Address, named: Option<PublicKey>) -> Result<()> {
        let groups = self.with_any(&BTreeSet::from([from]))?;
        if !groups.is_empty()
            || !is_stranger(self.0, &from)?
            || named.map_or(Ok(false), |group| self.administers(&group))?
        {
            self.0.locks().look(from)?;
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

    /// Hears of a new message, which may be a contact's.
    pub(in crate::social) fn note_contacts_letter(self, from: Address) -> Result<()> {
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
        members.iter().try_for_each(|person| tx.locks().look(*person))?;
        // A large group's locks take far longer than anything waits for them.
        if members.len() < LISTED_MAX { self.await_locks(key, members) } else { Ok(()) }
    }
}
