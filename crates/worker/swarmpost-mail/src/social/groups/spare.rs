//! A second copy of the worker's list, in another mailbox, so that one shard's loss hides no group from a restored device.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, WallTime};
use swarmpost_group::tracker::is_time_to_repeat;
use swarmpost_group::{Entry, List};
use swarmpost_wire::held::Held;
use swarmpost_wire::mail::Op;
use swarmpost_wire::record::{Known, Put, RecordPage, Shelves};

use super::{Groups, Task, TaskName};
use crate::Result;

const SPARE: &str = "spare list of groups";
const NAMELESS: &str = "groups that only the spare list had";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Spare {
    held: Held,
    pub is_in_doubt: bool,
    renewed_at: WallTime,
}

impl Spare {
    pub fn is_due(&self, now: WallTime) -> bool {
        self.held.record().is_some() && is_time_to_repeat(self.renewed_at, now)
    }
}

impl Groups<'_> {
    pub(super) fn spare(self) -> Result<Spare> {
        Ok(self.0.db.setting(SPARE)?.unwrap_or_default())
    }

    pub(super) fn has_spare(self) -> Result<bool> {
        Ok(self.0.db.setting::<Spare>(SPARE)?.is_some())
    }

    /// Hears that it lacks nothing. A worker with no groups needs none.
    pub(super) fn note_spare_done(self) -> Result<()> {
        if self.has_spare()? { Ok(()) } else { Ok(self.0.db.set_setting(SPARE, &Spare::default())?) }
    }

    /// Has it fetched. That happens only after a restore, a loss or a refusal.
    pub fn doubt_spare(self) -> Result<()> {
        self.put_spare(Spare { is_in_doubt: true, ..self.spare()? })
    }

    pub(super) fn is_for_spare(self, task: &Task) -> bool {
        task.request.mailbox == List::spare_of(self.0.identity()).mailbox()
    }

    pub(super) fn read_spare(self) -> Task {
        let whole = Known { shelves: Shelves::ALL, ..Known::default() };
        Task::new(TaskName::List, List::spare_of(self.0.identity()).mailbox(), Op::GetRecord(whole), None)
    }

    /// The next upload, unless it has all of `entries` and its lease is fresh.
    pub(super) fn write_spare(self, entries: &[Entry]) -> Result<Option<Task>> {
        let (list, spare) = (List::spare_of(self.0.identity()), self.spare()?);
        let next = match spare.held.lacking() == Shelves::default() {
            true => list.with(&spare.held, entries),
            false => Some(list.mended(&spare.held)),
        };
        let next = next.or_else(|| spare.is_due(self.0.wall()).then(|| spare.held.clone()));
        let put = next.and_then(|next| next.upload(spare.held.id().number, Shelves::default()).pop());
        let key = Some(list.key().clone());
        Ok(put.map(|put| Task::new(TaskName::List, list.mailbox(), Op::PutRecord(put.into()), key)))
    }

    pub(super) fn spare_put_answered(self, put: &Put, is_taken: bool) -> Result<()> {
        let held = self.spare()?.held.followed_by(put.record.clone(), put.slots.clone());
        match is_taken && held.lacking() == Shelves::default() {
            true => self.put_spare(Spare { held, is_in_doubt: false, renewed_at: self.0.wall() }),
            false => self.doubt_spare(),
        }
    }

    pub(super) fn take_spare(self, pages: Vec<RecordPage>) -> Result<()> {
        let list = List::spare_of(self.0.identity());
        let record = pages.first().and_then(|page| page.record.clone());
        let slots = pages.into_iter().flat_map(|page| page.slots);
        let held = record.map(|record| Held::default().followed_by(record, slots));
        let held = held.filter(|held| held.is_signed(&list.mailbox())).unwrap_or_default();
        let entries = list.entries(&held);
        self.note_nameless(&entries)?;
        entries.iter().try_for_each(|(_, entry)| self.take_entry(entry))?;
        self.put_spare(Spare { held, is_in_doubt: false, ..self.spare()? })?;
        self.list_is_behind()
    }

    /// Hears of the entries of either copy. A restored device notes those for which the list has no name.
    pub(super) fn note_nameless(self, entries: &[(u32, Entry)]) -> Result<()> {
        if !self.is_finding_groups()? {
            return Ok(());
        }
        let choices = self.choices_to_take(&List::of(self.0.identity()), &self.list_record()?)?;
        let mut nameless = self.0.setting::<BTreeSet<PublicKey>>(NAMELESS)?.unwrap_or_default();
        let keys = entries.iter().map(|(_, entry)| entry.charter.conversation());
        nameless.extend(keys.filter(|key| !choices.contains_key(key)));
        self.0.set_setting(NAMELESS, &nameless)
    }

    /// Whether this device was restored, and found a group without what the worker called it. The spare has no names.
    pub(in crate::social) fn is_nameless(self, key: &PublicKey) -> Result<bool> {
        Ok(self.0.setting::<BTreeSet<PublicKey>>(NAMELESS)?.is_some_and(|all| all.contains(key)))
    }

    fn put_spare(self, spare: Spare) -> Result<()> {
        self.0.changes.borrow_mut().groups = true;
        Ok(self.0.db.set_setting(SPARE, &spare)?)
    }
}
