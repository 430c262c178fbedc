//! The pages of a record that is still arriving. They are kept, so that a fetch which is cut goes on where it stopped.
//!
//! The record may change between two answers. The slots written since the first are then fetched too, and replace the older.
//! So are the turns that an answer had no room for.

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_store::Setting;
use swarmpost_wire::mail::Op;
use swarmpost_wire::record::{Known, RecordId, RecordPage, Shelves, TURNS};

use super::{Groups, Task, TaskName};
use crate::Result;

/// A page, with what was asked for in the request that it answers.
pub(crate) type Asked = (Known, RecordPage);

/// The record whose answer was last begun, for each mailbox.
const BEGUN: Setting<RecordId> = Setting::new("record begun in");

impl Groups<'_> {
    /// Has a request for a record ask only for what earlier answers to it did not bring.
    pub(crate) fn resume(self, mut task: Task) -> Result<Task> {
        let (Op::GetRecord(known), groups) = (&task.request.op, self.0.db.groups()) else { return Ok(task) };
        let earlier: Vec<Asked> = groups.pages(&task.request.mailbox)?;
        let Some((asked, last)) = earlier.last().filter(|_| earlier[0].0 == *known) else {
            return Ok(groups.forget_pages(&task.request.mailbox).map(|()| task)?);
        };
        task.request.op = match (last.slots.last().filter(|_| !last.end), records(&earlier).first()) {
            (Some(slot), _) => Op::GetRecordFrom(*asked, (slot.shelf, slot.index.saturating_add(1))),
            (None, _) if let Some(record) = turns_wanted(&earlier) => {
                Op::GetRecordFrom(*asked, (TURNS, record))
            }
            (None, first) => Op::GetRecord(Known { id: first.copied().unwrap_or_default(), ..*known }),
        };
        Ok(Task { earlier, ..task })
    }

    /// The request for a group's record, if that is wanted, even though the group's job has a write to make first.
    pub(crate) fn look_task(self, key: &PublicKey) -> Result<Option<Task>> {
        let Some(kept) = self.get(key)? else { return Ok(None) };
        let (name, mailbox) = (TaskName::Group(*key), kept.tracker.entry.charter.mailbox);
        let task = |(known, doubts)| Task { doubts, ..Task::new(name, mailbox, Op::GetRecord(known), None) };
        kept.tracker.look(&self.archive(key)?).map(|look| self.resume(task(look))).transpose()
    }

    /// Keeps the last of `pages`, which are the answer to `task` so far.
    pub fn keep_page(self, task: &Task, pages: &[RecordPage]) -> Result<()> {
        let Some((asked, page)) = task.known().zip(pages.last()) else { return Ok(()) };
        let place = task.earlier.len() + pages.len() - 1;
        Ok(self.0.db.groups().add_page(&task.request.mailbox, place, &(asked, page))?)
    }

    /// Takes the end of an answer. Returns what was first asked for and all that has come, unless more must be fetched.
    pub(crate) fn join_pages(
        self,
        task: &Task,
        pages: Vec<RecordPage>,
    ) -> Result<Option<(Known, Vec<RecordPage>)>> {
        let Some(asked) = task.known() else { return Ok(None) };
        let (mut all, is_lost) =
            (task.earlier.clone(), pages.first().is_none_or(|page| page.record.is_none()));
        all.extend(pages.iter().map(|page| (asked, page.clone())));
        let records = records(&all);
        if !is_lost && (records.first() != records.last() || turns_wanted(&all).is_some()) {
            return self.keep_page(task, &pages).map(|()| None);
        }
        self.0.db.groups().forget_pages(&task.request.mailbox)?;
        let known = all.first().map_or(asked, |(known, _)| *known);
        // The last answer's first page says which record it is.
        let head = pages.into_iter().take(1).map(|page| RecordPage { slots: Vec::new(), ..page });
        Ok(Some((known, head.chain(all.into_iter().map(|(_, page)| page)).collect())))
    }

    /// Whether `page` starts an answer to a fetch that has been started before, and so was cut.
    pub(super) fn is_repeated(self, mailbox: &MailboxId, page: &RecordPage) -> Result<bool> {
        let Some(id) = page.record.as_ref().filter(|_| !page.end).map(|record| record.id()) else {
            return Ok(false);
        };
        let name = BEGUN.of(data_encoding::HEXLOWER.encode(mailbox.as_bytes()));
        let before = self.0.db.setting(name.clone())?;
        self.0.db.set_setting(name, &id)?;
        Ok(before == Some(id))
    }
}

/// The record of each answer to the last thing that was asked for.
fn records(pages: &[Asked]) -> Vec<RecordId> {
    let of_last = pages.iter().filter(|(asked, _)| pages.last().is_some_and(|(last, _)| last == asked));
    of_last.filter_map(|(_, page)| Some(page.record.as_ref()?.id())).collect()
}

/// The record from which to ask for more turns. An older swarm sends the latest again, and is not asked twice.
fn turns_wanted(pages: &[Asked]) -> Option<u32> {
    let ((asked, last), before) = pages.split_last()?;
    let record = last.turns_cut_at().filter(|_| asked.shelves != Shelves::default())?;
    let mut cuts = before.iter().filter(|(one, _)| one == asked).filter_map(|(_, page)| page.turns_cut_at());
    cuts.all(|earlier| record < earlier).then_some(record)
}
