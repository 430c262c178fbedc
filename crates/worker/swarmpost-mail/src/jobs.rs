//! The requests that a device needs besides sending and fetching mail. The engine makes them, and knows nothing of what they mean.

use swarmpost_base::{MailboxId, MessageId, PublicKey, SigningKey};
use swarmpost_envelope::Address;
use swarmpost_wire::mail::{Fetch, NotSaved, Op, Refusal, Reply, Request};
use swarmpost_wire::record::{Known, RecordPage};

use crate::features::{devices, safety_calls};
use crate::groups::{Asked, jobs as groups};
use crate::people::locks;
use crate::{Result, Tx};

/// A piece of work that has one request open at a time. A courier's file stores these, so new variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum TaskName {
    /// Following or changing a group's record.
    Group(PublicKey),
    /// The worker's list of groups, contacts and blocks.
    List,
    /// Looking for answers to invitations.
    Answers,
    /// Sending one notice.
    Notice(i64),
    /// Offering or fetching a person's lock.
    Lock(Address),
    /// The organisation's book.
    Book,
    /// The open shelf of a book that is shut to this device.
    OtherBook(MailboxId),
    /// Fetching what the worker's other devices have sent and read.
    ReadCopies,
    /// Telling them the same.
    WriteCopies,
    /// Sending the answer to a roll call, or its receipt.
    SafetyReply(MessageId),
    /// Asking which of a group's records is in force, before a post.
    CheckRecord(PublicKey),
}

/// Who waits for a piece of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Urgency {
    /// Nobody: only other people can move it on.
    Stuck,
    /// A sync and a fetch, both for as long as its swarm answers.
    Optional,
    /// As [`Urgency::Optional`], but it is one of thousands, and all other work goes first.
    Bulk,
    /// A sync, and a fetch for as long as its swarm answers.
    #[default]
    Plain,
    /// As [`Urgency::Plain`], but only the calendar calls for it, so it waits while mail is on its way.
    Routine,
    /// A fetch, which is not complete without it.
    Reading,
    /// As [`Urgency::Plain`], but the worker's own mailbox is read first. It hands a group over, perhaps to somebody
    /// whose leave lies there; or it leaves one, and an invitation to a new membership may lie there.
    AfterMail,
    /// As [`Urgency::Plain`], but the worker's own mailbox is read beside its first request, and the next waits briefly
    /// for that. It makes a record, which should shut out any device that was signed out.
    BesideMail,
}

/// What a reply did for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answered {
    /// It has been carried out.
    Done,
    /// It was turned down.
    Refused,
    /// Nothing yet: another admin was first, say.
    Again,
}

/// One request.
pub struct Task {
    /// What it is for.
    pub name: TaskName,
    /// The request.
    pub request: Request,
    /// The key that signs its onion.
    pub key: Option<SigningKey>,
    /// Whether the same bytes may be sent again after a loss.
    pub is_repeatable: bool,
    /// Whether it follows from a write to the worker's own mailbox, so that its time could link the two.
    pub is_sequel: bool,
    /// Whether it is the answer to a roll call. Its swarm is told so only if the mailbox is full.
    pub is_answer: bool,
    /// Whether the answer is to have the network's time.
    pub wants_time: bool,
    pub(crate) doubts: u32,
    pub(crate) places: Vec<i64>,
    /// What answers that were cut have brought of a record.
    pub(crate) earlier: Vec<Asked>,
}

impl Task {
    pub(crate) fn new(name: TaskName, mailbox: MailboxId, op: Op, key: Option<SigningKey>) -> Self {
        Self {
            name,
            request: Request { mailbox, op },
            key,
            is_repeatable: true,
            is_sequel: false,
            is_answer: false,
            wants_time: false,
            doubts: 0,
            places: Vec::new(),
            earlier: Vec::new(),
        }
    }

    /// A send that is no group's, and of which no custody is kept.
    pub(crate) fn unrepeatable(name: TaskName, mailbox: MailboxId, op: Op, doubts: u32) -> Self {
        Self { doubts, is_repeatable: false, ..Self::new(name, mailbox, op, None) }
    }

    /// The count that its maker gave it.
    pub(crate) fn doubts(&self) -> u32 {
        self.doubts
    }

    /// What it asks for, if that is a record.
    pub(crate) fn known(&self) -> Option<Known> {
        match self.request.op {
            Op::GetRecord(known) | Op::GetRecordFrom(known, _) => Some(known),
            _ => None,
        }
    }
}

/// What a [`TaskName`] does.
#[allow(unused_variables)]
pub(crate) trait Job {
    /// Its next request, unless it is done.
    fn next(&self, tx: &Tx) -> Result<Option<Task>>;

    /// Takes all of a record that it has asked for, when the device had the one that is `known`.
    fn take_record(&self, tx: &Tx, task: &Task, known: Known, pages: Vec<RecordPage>) -> Result<Answered> {
        Ok(Answered::Done)
    }

    /// Takes any other reply.
    fn take_reply(&self, tx: &Tx, task: &Task, outcome: Outcome) -> Result<Answered> {
        Ok(outcome.answered())
    }
}

impl TaskName {
    fn job(self) -> Box<dyn Job> {
        match self {
            Self::Group(key) => Box::new(groups::Group(key)),
            Self::CheckRecord(key) => Box::new(groups::CheckRecord(key)),
            Self::List => Box::new(groups::List),
            Self::Answers => Box::new(groups::Answers),
            Self::Notice(place) => Box::new(groups::Notice(place)),
            Self::Lock(person) => Box::new(locks::LockJob(person)),
            Self::Book => Box::new(groups::Book),
            Self::OtherBook(book) => Box::new(groups::OtherBook(book)),
            Self::ReadCopies => Box::new(devices::Copies::Read),
            Self::WriteCopies => Box::new(devices::Copies::Write),
            Self::SafetyReply(id) => Box::new(safety_calls::ReplyJob(id)),
        }
    }
}

/// A reply, as every job reads it.
#[derive(Clone, Copy)]
pub(crate) struct Outcome<'a>(pub &'a Reply);

impl<'a> Outcome<'a> {
    pub fn is_done(self) -> bool {
        matches!(
            self.0,
            Reply::RecordPut | Reply::Page(_) | Reply::Probed(_) | Reply::Sent { saved: 1.., .. }
        )
    }

    /// Whether a write did not follow from the swarm's record, so that its writer has something else to try.
    pub fn is_outdated(self) -> bool {
        use Refusal::*;
        matches!(self.0, Reply::Declined(Stale | Behind | SlotsMissing | NotOwner | Lost(_)))
    }

    /// Its refusal, unless that says nothing of the request.
    pub fn refusal(self) -> Option<&'a Refusal> {
        use Refusal::*;
        match self.0 {
            Reply::Declined(refusal) | Reply::Sent { rest: Some(NotSaved::Refused(refusal)), .. } => {
                (!matches!(refusal, NoQuorum | Elsewhere(_) | Damaged | Busy { .. } | AwaitsLocks))
                    .then_some(refusal)
            }
            _ => None,
        }
    }

    pub fn answered(self) -> Answered {
        match self.refusal() {
            _ if self.is_done() => Answered::Done,
            Some(_) => Answered::Refused,
            None => Answered::Again,
        }
    }

    /// The same for a job that writes a record.
    pub fn answered_unless_outdated(self) -> Answered {
        if self.is_outdated() { Answered::Again } else { self.answered() }
    }
}

/// The engine's way to that work.
#[derive(Clone, Copy)]
pub struct Jobs<'a>(&'a Tx<'a>);

impl Tx<'_> {
    /// The way to it.
    pub fn jobs(&self) -> Jobs<'_> {
        Jobs(self)
    }
}

impl Jobs<'_> {
    /// The work that waits, with the first `notices` notices last.
    pub fn tasks(self, notices: usize) -> Result<Vec<(TaskName, Urgency)>> {
        let tx = self.0;
        // This goes first, since it may change groups and the list.
        let mut tasks = tx.staff().tasks()?;
        tasks.extend(tx.devices().last_read()?);
        tasks.extend(tx.safety_calls().tasks()?);
        tasks.extend(tx.groups().tasks(notices)?);
        Ok(tasks)
    }

    /// The next request of a piece of work, unless it is done.
    pub fn task(self, name: TaskName) -> Result<Option<Task>> {
        name.job().next(self.0)?.map(|task| self.0.groups().resume(task)).transpose()
    }

    /// Takes the whole answer to a request for a record.
    pub fn take_record(self, task: &Task, pages: Vec<RecordPage>) -> Result<Answered> {
        if let Op::Fetch(Fetch { record: Some(known), .. }) = task.request.op {
            return task.name.job().take_record(self.0, task, known, pages);
        }
        match self.0.groups().join_pages(task, pages)? {
            Some((known, pages)) => task.name.job().take_record(self.0, task, known, pages),
            None => Ok(Answered::Done),
        }
    }

    /// Takes any other reply.
    pub fn take_reply(self, task: &Task, reply: &Reply) -> Result<Answered> {
        self.0.changes.borrow_mut().groups = true;
        task.name.job().take_reply(self.0, task, Outcome(reply))
    }
}
