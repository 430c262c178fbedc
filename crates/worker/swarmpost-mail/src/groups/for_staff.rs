//! What the organisation and people's locks need of groups.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::{MailboxId, PublicKey, SigningKey};
use swarmpost_envelope::{Address, GroupId};
use swarmpost_group::tracker::Standing;
use swarmpost_group::{Admin, Authors, Group, Revoked, Secret, Wish};
use swarmpost_wire::mail::Op;

use super::{Groups, Kept, Notice, Task, TaskName};
use crate::groups::staff;
use crate::social::{GROUP_MEMBERS_MAX, InputError, Membership, is_request};
use crate::{Error, Result, Tx};

/// What their notices are filed under.
const NO_GROUP: PublicKey = PublicKey([0; 32]);

impl Task {
    /// A request that is no group's. Its answer settles `doubts`.
    pub(crate) fn other(
        name: TaskName,
        mailbox: MailboxId,
        op: Op,
        key: Option<SigningKey>,
        doubts: u32,
    ) -> Self {
        Self { doubts, ..Self::new(name, mailbox, op, key) }
    }
}

/// Tells a tracker who is revoked, and keeps the store's error for afterwards.
pub(super) struct Revocations<'a> {
    tx: &'a Tx<'a>,
    registrar: Option<Address>,
    /// Whose team it is, if anybody's.
    team_of: Option<Address>,
    key: PublicKey,
    error: Cell<Option<Error>>,
}

impl<'a> Revocations<'a> {
    pub(super) fn of(tx: &'a Tx<'a>, kept: &Kept) -> Result<Self> {
        let registrar = tx.staff().organisation()?.map(|by| Address(by.registrar));
        Ok(Self {
            tx,
            registrar,
            team_of: kept.tracker.entry.charter.registrar(),
            key: kept.key(),
            error: Cell::default(),
        })
    }

    pub(super) fn check(self) -> Result<()> {
        self.error.take().map_or(Ok(()), Err)
    }

    /// Whether a group with these `admins` may still have the revoked. A revocation is in force only once they are out
    /// of the registrar's teams, but an earlier release let a team have other admins.
    fn concern(&self, admins: &[Admin]) -> bool {
        self.registrar.is_some_and(|registrar| {
            self.team_of != Some(registrar) || admins.iter().any(|admin| admin.address != registrar)
        })
    }

    fn answer<T: Default>(&self, result: Result<T>) -> T {
        result.map_err(|error| self.error.set(Some(error))).unwrap_or_default()
    }
}

impl Revoked for Revocations<'_> {
    fn includes(&self, person: &Address) -> bool {
        self.answer(self.tx.groups().is_revoked(person))
    }

    fn is_guest(&self, person: &Address) -> bool {
        !self.answer(self.tx.staff().vouches_for(person))
    }

    fn left_to(&self, admins: &[Admin]) -> Vec<Address> {
        let own = if self.concern(admins) { self.answer(self.tx.staff().revoked()) } else { Vec::new() };
        [own, self.answer(self.tx.groups().revoked_by_others(&self.key))].concat()
    }
}

impl Kept {
    pub(super) fn is_administered(&self) -> bool {
        self.tracker.standing() == Standing::Member
            && self.tracker.view.as_ref().is_some_and(|view| view.is_admin)
    }

    /// Whether the worker is its admin, and it has other members.
    pub(super) fn answers_for_others(&self) -> bool {
        self.tracker.view.as_ref().is_some_and(|view| view.is_admin && view.state.count > 1)
    }
}

impl Groups<'_> {
    /// Whether only the book can show that a member of a group has been revoked.
    pub(super) fn depends_on_book(self, key: &PublicKey) -> Result<bool> {
        let Some(kept) = self.get(key)? else { return Ok(false) };
        let Some(view) = &kept.tracker.view else { return Ok(false) };
        Ok(Revocations::of(self.0, &kept)?.concern(&view.state.admins))
    }

    /// Where a group lives.
    pub(crate) fn mailbox(self, key: &PublicKey) -> Result<Option<MailboxId>> {
        Ok(self.get(key)?.map(|kept| kept.tracker.entry.charter.mailbox))
    }

    /// Sends a notice, as invitations are sent.
    pub(crate) fn tell(self, to: Address, notice: staff::Notice) -> Result<()> {
        self.notify(&NO_GROUP, to, Notice::Staff(notice))
    }

    pub(super) fn unsent_staff_notices(self) -> Result<u64> {
        Ok(self.0.db.groups().unsent_notices(Some(&NO_GROUP))?)
    }

    /// The keys of a group's posts, oldest first, while the worker is in it.
    pub(crate) fn post_keys(self, key: &PublicKey) -> Result<Vec<Secret>> {
        let tracker = self.get(key)?.map(|kept| kept.tracker).filter(|tracker| tracker.is_in());
        Ok(tracker.into_iter().flat_map(|tracker| tracker.keys).map(|(_, key)| key).collect())
    }

    pub(crate) fn is_member(self, key: &PublicKey) -> Result<bool> {
        Ok(self.get(key)?.is_some_and(|kept| kept.tracker.is_in()))
    }

    /// Whether the device knows of a group, and is fetching its record.
    pub(crate) fn is_unread(self, key: &PublicKey) -> Result<bool> {
        Ok(self.get(key)?.is_some_and(|kept| kept.tracker.is_in_doubt()))
    }

    /// Whether its swarm has shown the record that the device holds to be the one in force.
    pub(crate) fn is_sure_of(self, key: &PublicKey) -> Result<bool> {
        Ok(self.get(key)?.is_some_and(|Kept { tracker, .. }| {
            tracker.reading().is_some() && !tracker.is_in_doubt() && !tracker.awaits_admins()
        }))
    }

    pub(crate) fn administers(self, key: &PublicKey) -> Result<bool> {
        Ok(self.get(key)?.is_some_and(|kept| kept.is_administered()))
    }

    pub(crate) fn check_administered(self, key: &PublicKey) -> Result<()> {
        self.0.administered(key).map(drop)
    }

    pub(crate) fn is_changing(self, key: &PublicKey) -> Result<bool> {
        Ok(self.get(key)?.is_some_and(|kept| kept.tracker.is_changing()))
    }

    pub(crate) fn knows(self, key: &PublicKey) -> Result<bool> {
        Ok(self.get(key)?.is_some())
    }

    /// Whether its members may not be those that the device knows.
    pub(crate) fn is_record_awaited(self, key: &PublicKey) -> Result<bool> {
        Ok(self.get(key)?.is_some_and(|Kept { tracker, .. }| {
            tracker.is_in_doubt() && !tracker.is_stuck() && tracker.standing() != Standing::Invited
        }))
    }

    /// Who can read a group by its last record, if that shows it to the worker.
    pub(crate) fn known_members(self, key: &PublicKey) -> Result<Option<BTreeSet<Address>>> {
        Ok(match self.0.membership(key)? {
            None | Some(Membership::Closed) => Some(BTreeSet::new()),
            Some(Membership::Active) => Some(BTreeSet::from_iter(self.0.members(key, GROUP_MEMBERS_MAX)?))
                .filter(|all| !all.is_empty()),
            Some(_) => None,
        })
    }

    /// The same as a test of an address, which any member can make. A large group for announcements may have none.
    pub(crate) fn roll(self, kept: &Kept) -> Result<Option<Authors>> {
        Ok(self.opened(kept)?.and_then(|group| group.members()))
    }

    /// A group's last record, as the worker reads it.
    pub(crate) fn opened(self, kept: &Kept) -> Result<Option<Group>> {
        Ok(kept.tracker.group(&self.archive(&kept.key())?, &self.0.keys()?))
    }

    /// Queues a change that no command has checked.
    pub(crate) fn want(self, key: &PublicKey, wish: Wish) -> Result<()> {
        self.get(key)?.map_or(Ok(()), |kept| self.0.queue_change(kept, wish))
    }

    /// The nonces of the groups that this worker has made.
    pub(crate) fn founded(self) -> Result<Vec<[u8; 16]>> {
        let charters = self.all()?.into_iter().map(|kept| kept.tracker.entry.charter);
        Ok(charters.filter(|one| one.founder == self.0.identity().address()).map(|one| one.nonce).collect())
    }

    /// The groups that the worker has taken up and administers, but for teams.
    pub(crate) fn administered_privately(self) -> Result<Vec<PublicKey>> {
        let mut keys = Vec::new();
        for kept in self.all()?.iter().filter(|kept| kept.is_administered()) {
            if !self.0.staff().is_team(kept)? && !is_request(self.0, &kept.key())? {
                keys.push(kept.key());
            }
        }
        Ok(keys)
    }

    /// The group of this worker's that has `nonce`. It is made if there is none, with a number here if its name is taken.
    pub(crate) fn found_once(self, name: &str, nonce: [u8; 16], announce: bool) -> Result<PublicKey> {
        let (tx, me) = (self.0, self.0.identity().address());
        let key = GroupId::new(&me, &nonce).conversation();
        if self.get(&key)?.is_none() {
            let rivals = tx.rivals_for(name, &key).ok().map(|(_, rivals)| rivals);
            let mut is_free = rivals.is_some() && !tx.staff().uses_name(name)?;
            // Nobody has just typed the name, so no group that is in use steps aside.
            for (rival, _) in rivals.iter().flatten() {
                is_free &= !self.is_member(rival)? || is_request(tx, rival)?;
            }
            tx.unless_rejected(|| match is_free {
                true => tx.found_group_with(name, nonce, announce),
                false => tx.found_named(name, tx.name_like(name, &key, &me)?, nonce, announce),
            })?;
        }
        Ok(key)
    }

    /// Adds those of `wanted` who are not members, and removes the other members who are `unwanted`. Returns false if that
    /// must wait for the group's keys.
    pub(crate) fn set_members(
        self,
        key: &PublicKey,
        wanted: &BTreeSet<Address>,
        unwanted: impl Fn(&Address) -> bool,
    ) -> Result<bool> {
        let (tx, me) = (self.0, self.0.identity().address());
        match tx.administered(key) {
            Err(Error::Input(cause)) => return Ok(cause != InputError::KeysLost),
            kept => drop(kept?),
        }
        let members = tx.members_to_be(key)?;
        let going =
            Vec::from_iter(members.difference(wanted).copied().filter(|one| *one != me && unwanted(one)));
        let coming = Vec::from_iter(wanted.difference(&members).copied());
        if !going.is_empty() {
            tx.unless_rejected(|| tx.remove_members(key, &going))?;
        }
        if !coming.is_empty() {
            tx.unless_rejected(|| tx.add_members(key, &coming))?;
        }
        Ok(true)
    }

    /// Removes people who have been revoked from every group that the worker administers.
    pub(crate) fn put_out(self, people: &BTreeSet<Address>) -> Result<()> {
        for key in self.with_any(people)? {
            self.set_members(&key, &BTreeSet::new(), |member| people.contains(member))?;
        }
        Ok(())
    }

    /// Hears that a record has shown the worker to be an admin, or may have members whom another admin has added. Until
    /// then, this device could not put them out.
    pub(super) fn take_office(self, key: &PublicKey) -> Result<()> {
        let (staff, mut revoked) = (self.0.staff(), BTreeSet::new());
        if staff.organisation()?.is_none() && self.named_books()?.is_empty() || is_request(self.0, key)? {
            return Ok(());
        }
        for member in self.0.members_to_be(key)? {
            if self.is_revoked(&member)? {
                revoked.insert(member);
            }
        }
        staff.retry_team(key)?;
        // They may have been reinstated and added since the book was last read, so their locks decide.
        self.suspect_members(key, revoked)
    }

    /// Has those groups' records fetched that hold people who have moved to new keys. An admin then seals their leaves anew.
    pub(crate) fn follow_moves(self, people: &BTreeSet<Address>) -> Result<()> {
        self.with_any(people)?.iter().try_for_each(|key| self.doubt(key).map(drop))?;
        self.review_exposure(people)
    }

    /// The same where the worker is an ordinary member, whose posts wait while somebody who is shut out has the key, and
    /// who notes their own sign-out on the record.
    pub(crate) fn review_exposure(self, people: &BTreeSet<Address>) -> Result<()> {
        for kept in if people.is_empty() { Vec::new() } else { self.all()? } {
            let Some(view) = kept.tracker.view.as_ref().filter(|view| !view.is_admin) else { continue };
            let may_have_any = match &view.state.listed[..] {
                [] => {
                    Revocations::of(self.0, &kept)?.concern(&view.state.admins)
                        || self.has_found_any(&kept.key(), people)?
                }
                listed => listed.iter().any(|member| people.contains(member)),
            };
            if may_have_any && view.may_post() || people.contains(&self.0.identity().address()) {
                self.doubt(&kept.key())?;
            }
        }
        Ok(())
    }

    /// The groups that the worker has taken up and administers, and that have any of `people`.
    pub(super) fn with_any(self, people: &BTreeSet<Address>) -> Result<Vec<PublicKey>> {
        let mut keys = Vec::new();
        for kept in if people.is_empty() { Vec::new() } else { self.all()? } {
            let key = kept.key();
            if (kept.is_administered() || kept.tracker.is_founding())
                && !is_request(self.0, &key)?
                && !self.0.members_to_be(&key)?.is_disjoint(people)
            {
                keys.push(key);
            }
        }
        Ok(keys)
    }

    /// Hears that people have become colleagues, and with that their groups and files are not a stranger's.
    pub(crate) fn trust_any(self, people: &BTreeSet<Address>) -> Result<()> {
        if people.is_empty() {
            return Ok(());
        }
        // Mail may come before the book does, as on a restored device.
        self.0.review_held_files()?;
        let groups = self.0.group_conversations()?;
        let inviters =
            BTreeSet::from_iter(groups.into_iter().filter_map(|(_, about)| Some(about.group?.admin)));
        inviters.intersection(people).try_for_each(|inviter| self.trust(inviter))
    }

    /// Has a group get another record, so that its readers look up.
    pub(crate) fn renew(self, key: &PublicKey) -> Result<()> {
        let kept = self.get(key)?.filter(Kept::is_administered);
        kept.map_or(Ok(()), |kept| self.0.queue_change(kept, Wish::Renew))
    }

    /// Hears that the worker has new keys. They may open leaves that a thief has had sealed anew.
    pub(crate) fn try_new_keys(self) -> Result<()> {
        for mut kept in self.all()?.into_iter().filter(|kept| kept.tracker.standing() == Standing::Removed) {
            if let Some(&membership) = kept.tracker.entry.memberships.last() {
                kept.tracker.offer(membership);
                self.put(&mut kept)?;
            }
        }
        Ok(())
    }

    /// The admins of the worker's groups, each with one of those. A stranger's are told nothing.
    pub(crate) fn trusted_admins(self) -> Result<BTreeMap<Address, Option<PublicKey>>> {
        let mut admins = BTreeMap::new();
        for kept in self.all()? {
            if matches!(kept.tracker.standing(), Standing::Member | Standing::Removed)
                && !is_request(self.0, &kept.key())?
            {
                admins.extend(self.0.admins(&kept.key())?.into_iter().map(|admin| (admin, Some(kept.key()))));
            }
        }
        Ok(admins)
    }
}
