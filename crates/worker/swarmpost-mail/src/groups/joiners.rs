//! Who has joined a group since the author of a post last read its record. An addition keeps the key, so the swarm would
//! take the post, though one of them may have been revoked since.
//!
//! The check is no [doubt](Groups::doubt), which would keep posts out of a courier's file for as long as there is no link.

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_store::Setting;
use swarmpost_wire::mail::{Fetch, Op};
use swarmpost_wire::record::{Known, RecordId, Shelves};

use super::{Groups, Task, TaskName, Urgency};
use crate::Result;

/// The groups whose swarms are asked which record is in force. The number tells an answer from one that was asked for before.
const CHECKS: Setting<BTreeMap<PublicKey, u32>> = Setting::new("records to check");
/// For the groups that the worker administers: the members who are known as revoked, and whose locks are being read.
const SUSPECTS: Setting<BTreeMap<PublicKey, BTreeSet<Address>>> = Setting::new("revoked members to check");

impl Groups<'_> {
    /// Has a group's swarm asked whether the record in hand is the one in force.
    pub(crate) fn check_record(self, key: &PublicKey) -> Result<()> {
        let mut checks = self.checks()?;
        checks.insert(*key, self.0.random(rand::RngExt::random));
        self.0.changes.borrow_mut().groups = true;
        self.0.set_setting(CHECKS, &checks)
    }

    /// Whether that has yet to be answered, or a newer record to be fetched.
    pub fn is_record_coming(self, key: &PublicKey) -> Result<bool> {
        Ok(self.checks()?.contains_key(key) || self.is_record_awaited(key)?)
    }

    pub(super) fn check_tasks(self) -> Result<impl Iterator<Item = (TaskName, Urgency)>> {
        Ok(self.checks()?.into_keys().map(|key| (TaskName::CheckRecord(key), Urgency::Optional)))
    }

    /// A fetch of nothing is answered by an empty page, or by the record alone if that is another.
    pub(super) fn check_task(self, key: &PublicKey) -> Result<Option<Task>> {
        let Some(&number) = self.checks()?.get(key) else { return Ok(None) };
        let Some(((reader, known), mailbox)) = self.reader(key)?.zip(self.mailbox(key)?) else {
            return self.take_check(key, number, None).map(|()| None);
        };
        let record = Some(Known { shelves: Shelves::default(), ..known });
        let op = Op::Fetch(Fetch { limit: Some(0), record, ..Fetch::default() });
        Ok(Some(Task::other(TaskName::CheckRecord(*key), mailbox, op, Some(reader), number)))
    }

    /// Hears which record is `in_force`, if the swarm has said.
    pub(super) fn take_check(self, key: &PublicKey, number: u32, in_force: Option<RecordId>) -> Result<()> {
        if self.reader(key)?.is_some_and(|(_, known)| Some(known.id) != in_force) {
            self.doubt(key)?;
        }
        let mut checks = self.checks()?;
        checks.retain(|group, wanted| (group, *wanted) != (key, number));
        self.0.changes.borrow_mut().groups = true;
        self.0.set_setting(CHECKS, &checks)
    }

    fn checks(self) -> Result<BTreeMap<PublicKey, u32>> {
        Ok(self.0.setting(CHECKS)?.unwrap_or_default())
    }

    /// Has an admin put out those of `revoked` whom their locks show to be so still. Posts wait for that.
    pub(super) fn suspect_members(self, key: &PublicKey, revoked: BTreeSet<Address>) -> Result<()> {
        if revoked.is_empty() {
            return Ok(());
        }
        revoked.iter().try_for_each(|person| self.check_leaver(key, *person))?;
        let mut suspects = self.0.setting(SUSPECTS)?.unwrap_or_default();
        suspects.entry(*key).or_default().extend(revoked);
        self.0.set_setting(SUSPECTS, &suspects)
    }

    pub(super) fn has_suspects(self, key: &PublicKey) -> Result<bool> {
        Ok(self.0.setting(SUSPECTS)?.is_some_and(|suspects| suspects.contains_key(key)))
    }

    /// Acts on the locks that have answered.
    pub(super) fn judge_suspects(self) -> Result<()> {
        let Some(suspects) = self.0.setting(SUSPECTS)? else { return Ok(()) };
        let mut left = BTreeMap::<_, BTreeSet<_>>::new();
        for (key, people) in suspects {
            let mut going = BTreeSet::new();
            for person in people.intersection(&self.0.members_to_be(&key)?) {
                if self.0.locks().is_open(person)? {
                    left.entry(key).or_default().insert(*person);
                } else if self.is_revoked(person)? {
                    going.insert(*person);
                }
            }
            if !going.is_empty() {
                self.set_members(&key, &BTreeSet::new(), |member| going.contains(member))?;
            }
        }
        if left.is_empty() {
            Ok(self.0.db.remove_setting(SUSPECTS)?)
        } else {
            self.0.set_setting(SUSPECTS, &left)
        }
    }
}
