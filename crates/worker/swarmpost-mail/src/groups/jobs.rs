//! The jobs of groups, the worker's list, notices and books. [`super::TaskName`] says what each is for.

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_group::tracker::Tracker;
use swarmpost_wire::mail::{Op, Refusal, Reply};
use swarmpost_wire::record::{Known, RecordPage, SignedRecord};

use crate::jobs::{Answered, Job, Outcome, Task};
use crate::{Result, Tx};

pub(crate) struct Group(pub PublicKey);

impl Job for Group {
    fn next(&self, tx: &Tx) -> Result<Option<Task>> {
        tx.groups().get(&self.0)?.map_or(Ok(None), |kept| tx.groups().group_task(kept))
    }

    fn take_record(&self, tx: &Tx, task: &Task, known: Known, pages: Vec<RecordPage>) -> Result<Answered> {
        let groups = tx.groups();
        groups.take_pages(&self.0, known, Some(task.doubts), pages)?;
        let is_polling = |tracker: &Tracker| {
            tracker.awaits_mirror() && !tracker.is_busy() || tracker.gives_admins_time(tx.wall())
        };
        Ok(match groups.get(&self.0)? {
            Some(kept) if groups.awaits_locks(&kept, 1)? || is_polling(&kept.tracker) => Answered::Again,
            _ => Answered::Done,
        })
    }

    fn take_reply(&self, tx: &Tx, task: &Task, outcome: Outcome) -> Result<Answered> {
        let (groups, key, is_done) = (tx.groups(), &self.0, outcome.is_done());
        if let Reply::Declined(Refusal::Lost(era)) = outcome.0 {
            groups.hear_refusal(key, *era)?;
        }
        let is_too_large = *outcome.0 == Reply::Declined(Refusal::RecordFull);
        match &task.request.op {
            Op::PutRecord(put) | Op::PutIn(_, put) | Op::PutRival(_, put) if is_done && !put.last => {
                groups.update(key, |kept| kept.tracker.piece_taken(put))?
            }
            Op::PutRecord(put) | Op::PutIn(_, put) | Op::PutRival(_, put)
                if is_done || outcome.is_outdated() =>
            {
                groups.step_in(key, |tracker, cx| tracker.put_answered(cx, put, is_done))?
            }
            Op::PutRecord(put) | Op::PutIn(_, put) if is_too_large => {
                groups.step_in(key, |tracker, cx| tracker.put_too_large(cx, put))?
            }
            _ => {}
        }
        Ok(if is_too_large { Answered::Again } else { outcome.answered_unless_outdated() })
    }
}

pub(crate) struct CheckRecord(pub PublicKey);

impl Job for CheckRecord {
    fn next(&self, tx: &Tx) -> Result<Option<Task>> {
        tx.groups().check_task(&self.0)
    }

    fn take_record(&self, tx: &Tx, task: &Task, _: Known, pages: Vec<RecordPage>) -> Result<Answered> {
        let in_force = pages.first().and_then(|page| page.record.as_ref()).map(SignedRecord::id);
        tx.groups().take_check(&self.0, task.doubts, in_force).map(|()| Answered::Done)
    }

    fn take_reply(&self, tx: &Tx, task: &Task, outcome: Outcome) -> Result<Answered> {
        let in_force = match (outcome.answered(), &task.request.op) {
            (Answered::Again, _) => return Ok(Answered::Again),
            (Answered::Done, Op::Fetch(fetch)) => fetch.record.map(|known| known.id),
            _ => None,
        };
        tx.groups().take_check(&self.0, task.doubts, in_force).map(|()| Answered::Done)
    }
}

pub(crate) struct List;

impl Job for List {
    fn next(&self, tx: &Tx) -> Result<Option<Task>> {
        tx.groups().list_task()
    }

    fn take_record(&self, tx: &Tx, task: &Task, known: Known, pages: Vec<RecordPage>) -> Result<Answered> {
        tx.groups().take_list(task, known, pages).map(|()| Answered::Done)
    }

    fn take_reply(&self, tx: &Tx, task: &Task, outcome: Outcome) -> Result<Answered> {
        match (&task.request.op, outcome.0) {
            (Op::PutRecord(put), _) if outcome.is_done() || outcome.is_outdated() => {
                tx.groups().list_put_answered(put, outcome.is_done())?
            }
            (Op::Fetch(_), Reply::Page(page)) => tx.groups().take_list_mark(page.loss)?,
            _ => {}
        }
        Ok(outcome.answered_unless_outdated())
    }
}

pub(crate) struct Answers;

impl Job for Answers {
    fn next(&self, tx: &Tx) -> Result<Option<Task>> {
        tx.groups().answers_task()
    }

    fn take_reply(&self, tx: &Tx, task: &Task, outcome: Outcome) -> Result<Answered> {
        if let Reply::Probed(answered) = outcome.0 {
            tx.groups().take_answers(&task.places, answered)?;
        }
        Ok(outcome.answered())
    }
}

pub(crate) struct Notice(pub i64);

impl Job for Notice {
    fn next(&self, tx: &Tx) -> Result<Option<Task>> {
        tx.groups().notice_task(self.0)
    }

    fn take_reply(&self, tx: &Tx, _: &Task, outcome: Outcome) -> Result<Answered> {
        match outcome.answered() {
            _ if outcome.refusal() == Some(&Refusal::Revoked) => {
                return tx.groups().notice_met_revocation(self.0).map(|()| Answered::Done);
            }
            Answered::Done => tx.groups().notice_answered(self.0, None)?,
            Answered::Refused => tx.groups().notice_answered(self.0, outcome.refusal())?,
            Answered::Again => {}
        }
        Ok(outcome.answered())
    }
}

pub(crate) struct Book;

impl Job for Book {
    fn next(&self, tx: &Tx) -> Result<Option<Task>> {
        tx.staff().book_task()
    }

    fn take_record(&self, tx: &Tx, task: &Task, known: Known, pages: Vec<RecordPage>) -> Result<Answered> {
        tx.staff().take_book(task.doubts, known, pages)?;
        Ok(if tx.staff().is_polling_book()? { Answered::Again } else { Answered::Done })
    }

    fn take_reply(&self, tx: &Tx, task: &Task, outcome: Outcome) -> Result<Answered> {
        if let Op::PutRecord(put) = &task.request.op
            && (outcome.is_done() || outcome.is_outdated())
        {
            tx.staff().book_put_answered(put, outcome.is_done())?;
        } else if outcome.refusal() == Some(&Refusal::RecordFull) {
            tx.staff().note_book_full()?;
        }
        Ok(outcome.answered_unless_outdated())
    }
}

pub(crate) struct OtherBook(pub MailboxId);

impl Job for OtherBook {
    fn next(&self, tx: &Tx) -> Result<Option<Task>> {
        tx.groups().other_book_task(self.0)
    }

    fn take_record(&self, tx: &Tx, task: &Task, known: Known, pages: Vec<RecordPage>) -> Result<Answered> {
        tx.groups().take_other_book(self.0, task.doubts, known, pages).map(|()| Answered::Done)
    }
}
