//! Other people's leaves: which of them an admin's device acts on, and keeping those that it cannot judge yet.

use std::collections::BTreeSet;

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_envelope::Address;
use swarmpost_group::{Entry, MembershipId, Wish};
use swarmpost_store::Setting;

use super::{Groups, Kept, setting};
use crate::Result;
use crate::social::is_request;

/// The setting that holds leaves which came before this device could open their group's record, oldest first.
const EARLY: Setting<Vec<Leave>> = Setting::new("early leaves");
/// Anyone can send them. One that is pushed out comes again in a week.
const EARLY_MAX: usize = 1024;
/// Leaves that wait in one group until its record shows whether they are members'. Any more count as early.
const UNPROVEN_MAX: usize = 64;

/// For each group: the people whose locks its posts and its next record wait for, and how often the record has been fetched meanwhile.
const CHECKED: Setting<(BTreeSet<Address>, u8)> = Setting::new("leavers checked in");
/// After so many, a leaver's swarm is taken to be down. Answers are counted and not time, which also passes offline.
const POLLS_MAX: u8 = 6;
const POLLS_BEFORE_REMOVAL: u8 = 2;

/// A group, its leaver, and the record that gave them their membership.
type Leave = (PublicKey, Address, u32);

impl Groups<'_> {
    /// Has a leaver's lock read, since their word of a sign-out may be late, or never have left their device.
    pub(super) fn check_leaver(self, key: &PublicKey, person: Address) -> Result<()> {
        self.await_locks(key, [person])?;
        self.0.locks().look_soon(person)
    }

    /// The same for a notice, if it would put somebody out.
    pub(super) fn check_leave_notice(self, key: &PublicKey, from: Address) -> Result<()> {
        let matters = from != self.0.identity().address()
            && self.administers(key)?
            && !is_request(self.0, key)?
            && self.0.members_to_be(key)?.contains(&from);
        if matters { self.check_leaver(key, from) } else { Ok(()) }
    }

    /// Has a group's posts and its next record wait a while for locks that are being read.
    pub(super) fn await_locks(self, key: &PublicKey, more: impl IntoIterator<Item = Address>) -> Result<()> {
        let mut people = self.0.setting(setting(CHECKED, key))?.unwrap_or_default().0;
        people.extend(more);
        self.0.changes.borrow_mut().groups = true;
        self.0.set_setting(setting(CHECKED, key), &(people, 0))
    }

    /// Whether that wait has yet to be ended by [`Groups::awaits_locks`].
    pub(super) fn is_checking_locks(self, key: &PublicKey) -> Result<bool> {
        Ok(self.0.setting(setting(CHECKED, key))?.is_some())
    }

    /// Whether a post or the next record waits for somebody's lock, after so many `more` fetches of this one.
    pub(super) fn awaits_locks(self, kept: &Kept, more: u8) -> Result<bool> {
        let (tx, key) = (self.0, kept.key());
        let Some((people, polls)) = tx.setting(setting(CHECKED, &key))? else { return Ok(false) };
        let is_open =
            people.iter().try_fold(false, |any, one| tx.locks().is_open(one).map(|it| it || any))?;
        if !is_open
            || polls + more >= if kept.tracker.is_removing() { POLLS_BEFORE_REMOVAL } else { POLLS_MAX }
        {
            tx.changes.borrow_mut().outbox.push(MailboxId(key));
            return Ok(tx.db.remove_setting(setting(CHECKED, &key)).map(|()| false)?);
        }
        if more > 0 {
            tx.set_setting(setting(CHECKED, &key), &(people, polls + more))?;
        }
        Ok(kept.tracker.is_changing() || tx.outgoing().has_mail(&MailboxId(key))?)
    }

    pub(super) fn hear_leave(self, from: Address, key: &PublicKey, membership: MembershipId) -> Result<()> {
        let (kept, is_own) = (self.get(key)?, from == self.0.identity().address());
        match kept {
            Some(mut kept) if is_own => {
                let entry = Entry {
                    memberships: [membership].into(),
                    left: [membership].into(),
                    ..kept.tracker.entry.clone()
                };
                kept.tracker.merge(&entry);
                self.put(&mut kept)
            }
            None if is_own => Ok(()),
            Some(kept) if kept.can_judge_leaves() => self.judge_leave(kept, from, membership.joined),
            _ => self.keep_early((*key, from, membership.joined)),
        }
    }

    /// Acts on the early leaves of a group whose record has been opened.
    pub(super) fn judge_early_leaves(self, kept: &Kept) -> Result<()> {
        let key = kept.key();
        if !kept.can_judge_leaves() {
            return Ok(());
        }
        let (due, rest): (Vec<_>, Vec<_>) = self.early()?.into_iter().partition(|(of, ..)| *of == key);
        if due.is_empty() {
            return Ok(());
        }
        self.0.db.set_setting(EARLY, &rest)?;
        due.into_iter().try_for_each(|(_, person, joined)| {
            self.get(&key)?.map_or(Ok(()), |kept| self.judge_leave(kept, person, joined))
        })
    }

    /// Each membership that is known can be left once. This device may not know yet of a membership, or that it is an admin's, so a
    /// few leaves are taken on trust.
    fn judge_leave(self, kept: Kept, person: Address, joined: u32) -> Result<()> {
        let archive = self.archive(&kept.key())?;
        let waiting = BTreeSet::from_iter(archive.wishes().filter_map(|wish| match *wish {
            Wish::Release(person, joined) => Some((person, joined)),
            _ => None,
        }));
        let keys = self.0.locks().latest_keys()?;
        let group = kept.tracker.group(&archive, &self.0.keys()?).map(|group| group.doubting_leaves(&keys));
        let (memberships, known_through): (BTreeSet<_>, _) = match group
            .and_then(|group| Some((group.roster()?, group.held.id())))
        {
            Some((roster, record)) => (
                roster.into_iter().map(|(person, membership)| (person, membership.joined)).collect(),
                record.number,
            ),
            None => (self.released_members(&kept.key())?.into_iter().map(|person| (person, 1)).collect(), 0),
        };
        let is_admitted = memberships.contains(&(person, joined));
        if waiting.contains(&(person, joined)) || !is_admitted && joined <= known_through {
            Ok(())
        } else if is_admitted || waiting.difference(&memberships).count() < UNPROVEN_MAX {
            self.0.queue_change(kept, Wish::Release(person, joined))
        } else {
            self.keep_early((kept.key(), person, joined))
        }
    }

    fn keep_early(self, leave: Leave) -> Result<()> {
        let mut early = self.early()?;
        early.retain(|other| *other != leave);
        early.push(leave);
        Ok(self.0.db.set_setting(EARLY, &early[early.len().saturating_sub(EARLY_MAX)..].to_vec())?)
    }

    fn early(self) -> Result<Vec<Leave>> {
        Ok(self.0.db.setting(EARLY)?.unwrap_or_default())
    }
}

impl Kept {
    fn can_judge_leaves(&self) -> bool {
        let tracker = &self.tracker;
        match &tracker.view {
            // An admin who is on their way out may be handing over to this very person.
            Some(view) => tracker.is_in() || view.is_admin,
            None => tracker.is_founding() || self.must_move,
        }
    }
}
