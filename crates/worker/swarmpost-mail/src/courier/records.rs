//! Records by courier: those that come with a group's mail, and those that the device's jobs ask for.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use swarmpost_base::{Extras, MailboxId, codec};
use swarmpost_map::Map;
use swarmpost_store::Keys;
use swarmpost_wire::courier::COLLECTED_TURNS_MAX;
use swarmpost_wire::custody::READS_IN;
use swarmpost_wire::mail::{Fetch, Op, Request};
use swarmpost_wire::record::{Known, RecordId, RecordPage, SHELVES, Shelves, TURNS};

use super::{Courier, Errand, Order, Stage};
use crate::Result;
use crate::jobs::{Task, TaskName};

/// All of a record, for a device that has none of it.
const WHOLE: Known = Known { id: RecordId { number: 0, tag: [0; 16] }, shelves: Shelves::ALL };

/// A job's request for a record.
#[derive(Serialize, Deserialize)]
pub(super) struct RecordErrand {
    pub name: TaskName,
    request: Request,
    doubts: u32,
}

impl RecordErrand {
    /// The mailbox, if this is the first request for a group. On a link its record, its keys and its mail take a round
    /// trip each, so a courier asks for all at once.
    pub fn new_group(&self) -> Option<MailboxId> {
        let is_first =
            matches!(self.name, TaskName::Group(_)) && self.request.op == Op::GetRecord(Known::default());
        is_first.then_some(self.request.mailbox)
    }

    pub fn mailbox(&self) -> MailboxId {
        self.request.mailbox
    }

    /// Whether it is for news of revocations.
    pub fn is_book(&self) -> bool {
        matches!(self.name, TaskName::Book | TaskName::OtherBook(_))
    }
}

impl Courier<'_> {
    /// The book is always asked for, since the all-staff list would show only a trip later that it has changed.
    /// So is the worker's list, which names the groups that their other devices have joined.
    pub(super) fn record_orders(self, map: &Map, most: usize) -> Result<Vec<Order>> {
        let (tx, mut orders) = (self.0, Vec::new());
        tx.staff().read_book_again()?;
        tx.groups().check_list()?;
        let mut names = Vec::from_iter(BTreeSet::from_iter(tx.jobs().tasks(0)?.into_iter().map(|it| it.0)));
        names.retain(|name| turn_of(*name).is_some());
        // A record that stays lost is asked for each time, and must not always be ahead of the same others.
        tx.random(|random| names.shuffle(random));
        names.sort_by_key(|name| turn_of(*name));
        for name in names {
            let Some(Task { mut request, doubts, .. }) = self.record_task(name)? else { continue };
            let (errand, mut extras) =
                (RecordErrand { name, request: request.clone(), doubts }, Extras::default());
            if let Some(mailbox) = errand.new_group() {
                request.op = Op::Fetch(Fetch { record: Some(WHOLE), ..Fetch::default() });
                extras.set(READS_IN, &map.epochs(map.shard_of(&mailbox)).current());
            }
            // If the book's log fell short, asking again would take another trip.
            if let (TaskName::Book, Op::GetRecord(known) | Op::GetRecordFrom(known, _)) =
                (name, &mut request.op)
            {
                known.shelves = Shelves::ALL;
            }
            orders.push(Order {
                request,
                extras,
                key: None,
                stage: Stage::Reads,
                errand: Errand::Record(errand),
            });
            if orders.len() == most {
                break;
            }
        }
        Ok(orders)
    }

    /// A job's request for a record. No file takes a write, so a group's job does not wait for its own.
    fn record_task(self, name: TaskName) -> Result<Option<Task>> {
        match (self.0.jobs().task(name)?, name) {
            (Some(task), _) if task.known().is_some() => Ok(Some(task)),
            (_, TaskName::Group(key)) => self.0.groups().look_task(&key),
            _ => Ok(None),
        }
    }

    /// Whether nothing has called for that record again since it was asked for.
    pub(super) fn is_latest(self, errand: &RecordErrand) -> Result<bool> {
        Ok(self.0.jobs().task(errand.name)?.is_some_and(|task| task.doubts == errand.doubts))
    }

    /// Takes the answer to a job, or as much of it as there was room for. That of a book also answers the doubts that
    /// the same file has raised: the all-staff list changes daily, and would keep the book in doubt for good.
    pub(super) fn take_record(self, errand: &RecordErrand, pages: Vec<RecordPage>) -> Result<()> {
        if errand.new_group().is_some() {
            // The record alone says which shelves the job wants next.
            self.answer_job(errand, pages.clone())?;
        }
        self.answer_job(errand, pages)
    }

    fn answer_job(self, errand: &RecordErrand, pages: Vec<RecordPage>) -> Result<()> {
        let tx = self.0;
        let task =
            self.record_task(errand.name)?.filter(|task| task.request.mailbox == errand.request.mailbox);
        let Some(mut task) = task else { return Ok(()) };
        let pages = match (&errand.request.op, &task.request.op) {
            (_, Op::GetRecord(wanted)) if errand.new_group().is_some() => part_of_whole(*wanted, pages),
            (asked, wanted) if asked == wanted => pages,
            // The book was asked for whole, whichever shelves its job wanted then.
            (Op::GetRecord(asked), Op::GetRecord(wanted)) if errand.name == TaskName::Book => {
                since(Known { shelves: wanted.shelves, ..*asked }, *wanted, pages)
            }
            (Op::GetRecord(asked), Op::GetRecord(wanted)) => since(*asked, *wanted, pages),
            _ => Vec::new(),
        };
        if !errand.is_book() {
            task.doubts = errand.doubts;
        }
        for (count, page) in (1..).zip(&pages) {
            if !tx.groups().afford(&task, page)? {
                break;
            } else if page.end {
                return tx.jobs().take_record(&task, pages[..count].to_vec()).map(drop);
            }
            tx.groups().keep_page(&task, &pages[..count])?;
        }
        Ok(())
    }

    /// Takes the records that came before a mailbox's mail, in answer to a read that named `asked`.
    pub(super) fn take_records_of(
        self,
        mailbox: &MailboxId,
        mut asked: Known,
        pages: &[RecordPage],
    ) -> Result<()> {
        let (tx, groups) = (self.0, self.0.groups());
        for answer in pages.split_inclusive(|page| page.end) {
            let Some(held) = self.followed(mailbox)?.and_then(|it| it.record) else { return Ok(()) };
            let next = answer[0].record.as_ref().map(|record| record.id()).unwrap_or_default();
            let answer = since(asked, held, answer.to_vec());
            asked.id = next;
            let Some(last) = answer.last() else { continue };
            let is_cut = !last.end || last.turns().len() >= COLLECTED_TURNS_MAX;
            match tx.db.mailboxes().get(mailbox)?.keys {
                Keys::Group(key) => groups.take_collected(&key, held, answer, is_cut)?,
                _ if is_cut => {}
                _ => groups.take_record_for(mailbox, held, answer).map(drop)?,
            }
        }
        Ok(())
    }
}

/// The order in which jobs get a read, unless a job is for no record. Locks free names and mail, and are small.
fn turn_of(name: TaskName) -> Option<u8> {
    match name {
        TaskName::Book => Some(0),
        TaskName::List => Some(1),
        TaskName::Lock(_) | TaskName::OtherBook(_) => Some(2),
        TaskName::Group(_) => Some(3),
        _ => None,
    }
}

/// An answer to [`WHOLE`], as it would have been to `wanted`. It is empty if the device has a record by now.
fn part_of_whole(wanted: Known, pages: Vec<RecordPage>) -> Vec<RecordPage> {
    let first_answer = pages.split_inclusive(|page| page.end).next().filter(|_| wanted.id.number == 0);
    let mut pages = first_answer.unwrap_or_default().to_vec();
    for page in &mut pages {
        page.slots.retain(|slot| slot.shelf >= SHELVES || wanted.shelves.contains(slot.shelf));
    }
    // Even an answer that was cut has the record.
    pages.last_mut().into_iter().for_each(|page| page.end |= wanted.shelves == Shelves::default());
    pages
}

/// An answer to `asked`, as it would have been to `held`. Another file may have brought a record since this was packed.
/// It is empty if that record is the later.
fn since(asked: Known, held: Known, mut pages: Vec<RecordPage>) -> Vec<RecordPage> {
    let brought = pages.first().and_then(|page| page.record.as_ref()).map(|record| record.id());
    let is_of_use = asked.shelves == held.shelves
        && asked.id.number < held.id.number
        && brought.is_some_and(|id| id == held.id || id.number > held.id.number);
    if asked == held {
        return pages;
    } else if !is_of_use {
        return Vec::new();
    }
    for page in &mut pages {
        let turns = Vec::from_iter(page.turns().into_iter().filter(|turn| turn.record >= held.id.number));
        page.slots.retain(|slot| slot.shelf >= SHELVES || slot.written > held.id.number);
        if let Some(slot) = page.slots.last_mut().filter(|slot| slot.shelf == TURNS) {
            slot.data = codec::encode(&turns).into();
        }
    }
    pages
}
