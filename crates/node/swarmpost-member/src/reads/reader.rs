//! Whether a reader may have the next reply. That is judged afresh whenever the mailbox's record has changed.

use swarmpost_base::{MailboxId, PublicKey};
use swarmpost_onion::UncheckedRequest;
use swarmpost_wire::courier::{COLLECT, COLLECTED_TURNS_MAX};
use swarmpost_wire::dates::WANTS_TIME;
use swarmpost_wire::held::{Held, RecordPages};
use swarmpost_wire::mail::{Fetch, Op, Refusal, Reply, SKIP_THROUGH, Span};
use swarmpost_wire::record::{Known, Shelves, TURNS, TURNS_MAX};

use super::collecting::Collecting;
use super::fork::Fork;
use super::marking::Branch;
use super::source::Source;
use super::task::{Failure, Next, Task};
use crate::checked::{CheckedRequest, record_named};
use crate::locks::{may_be_behind, with_deposits};

/// The newest fifty usually end within this, so their last does not wait for a long frame.
const NEWEST_BYTES: u64 = 32 * 1024;

pub struct Reader {
    pub fork: Fork,
    pub is_slice: bool,
    /// How much goes in short frames, if not the usual.
    pub opening_bytes: Option<u64>,
    /// If a courier carries its replies.
    pub collecting: Option<Box<Collecting>>,
    unchecked: UncheckedRequest,
    /// With the read key that has signed the request.
    task: Option<(PublicKey, Task)>,
    /// The record that the reader has, or is being sent.
    known: Option<Known>,
    /// The rest of that record, which goes before any more mail. The task goes on after it, if there is one.
    learning: Option<Box<RecordPages>>,
}

impl Reader {
    pub fn new(unchecked: UncheckedRequest) -> Self {
        let is_slice = unchecked.extras.get(SKIP_THROUGH).is_some();
        let opening_bytes = match unchecked.request.op {
            // Only a group's first frame is awaited.
            Op::Fetch(Fetch { span: Span::Latest { count: ..=1, .. }, .. }) => Some(1),
            Op::Fetch(Fetch { span: Span::Latest { .. }, .. }) => Some(NEWEST_BYTES),
            // A slice is from the middle of a backlog.
            _ => is_slice.then_some(0),
        };
        let (fork, known) = (Fork::new(&unchecked.extras), record_named(&unchecked.request.op));
        let collecting = unchecked.extras.get(COLLECT).map(|collect| Collecting::new(collect).into());
        let opening_bytes = opening_bytes.filter(|_| collecting.is_none());
        Self { is_slice, opening_bytes, collecting, fork, unchecked, task: None, known, learning: None }
    }

    /// The reader of the backlog whose marks have just been given, and the size of its frames.
    pub fn take_branch(&mut self) -> Option<(Self, usize)> {
        let Some((signer, Task::Pages(pages))) = &mut self.task else { return None };
        let Branch { pages, frame_bytes } = *pages.branch.take()?;
        // It follows nothing and is sent no record. If the read key changes, no signature fits this, and it ends.
        let mut unchecked = self.unchecked.clone();
        unchecked.request.op = Op::Fetch(Fetch::default());
        let task = Some((*signer, Task::Pages(pages.into())));
        Some((Self { is_slice: true, opening_bytes: None, task, ..Self::new(unchecked) }, frame_bytes))
    }

    pub fn follows(&self) -> bool {
        matches!(&self.unchecked.request.op, Op::Fetch(fetch) if fetch.follow)
    }

    pub fn is_subscribed(&self) -> bool {
        self.task.as_ref().is_some_and(|(_, task)| task.is_subscribed())
    }

    /// The read key for which mail is being read.
    pub fn admitted(&self) -> Option<PublicKey> {
        self.task.as_ref().map(|(key, _)| *key)
    }

    pub fn next(&mut self, source: &mut Source<'_>) -> Result<Next, Failure> {
        if let Some(page) = self.learning.as_mut().and_then(Iterator::next) {
            self.learning.take_if(|_| page.end);
            let next = if page.end && self.task.is_none() { Next::Last } else { Next::More };
            return Ok(next(Reply::Record(page.into())));
        }
        let held = source.ledger.held(source.mailbox);
        if source.awaits_locks && may_be_behind(held, source.age, source.ledger) {
            return source.once_certain(Next::Last(Reply::Declined(Refusal::AwaitsLocks)));
        }
        let borrowed = source.loan.into_iter().flat_map(|loan| loan.deposits.of(source.mailbox));
        let deposits = source.ledger.recovery().deposits.of(source.mailbox).chain(borrowed);
        let held = &*with_deposits(source.mailbox, held, deposits, source.ledger.custody());
        // This copy may be behind the reader, so neither its record nor its refusal is given without a read index.
        let is_fetch = matches!(self.unchecked.request.op, Op::Fetch(_));
        if let Some(known) = self.known.filter(|known| !is_fetch || !held.is_current(known)) {
            if !source.is_certain()? {
                return Ok(Next::AwaitFreshness);
            }
            let first =
                if let Op::GetRecordFrom(_, first) = self.unchecked.request.op { first } else { (0, 0) };
            let pages = held.pages(&known, source.oldest_record()?).starting_at(first);
            let pages = pages.with_keeping(crate::note::keeping_in(source.age, source.mailbox, held));
            let pages = pages.with_time(self.unchecked.extras.get(WANTS_TIME).map(|()| source.now.wall));
            let latest = held.id().number.min(if first.0 == TURNS { first.1 } else { u32::MAX });
            let most = if is_fetch && self.collecting.is_some() { COLLECTED_TURNS_MAX } else { TURNS_MAX };
            self.learning = Some(pages.with_turns(source.turns(latest, known.id.number, most)?).into());
            self.known = Some(Known { id: held.id(), shelves: Shelves(known.shelves.0 & !held.lacking().0) });
            // Mail follows only for the read key in force, so a change that has put somebody out ends the stream.
            match is_fetch.then(|| self.admit(source.mailbox, held)) {
                Some(Ok(task)) => task.note_record(),
                _ => self.task = None,
            }
            return self.next(source);
        }
        let next = match self.admit(source.mailbox, held) {
            Ok(task) => task.next(source)?,
            Err(refusal) => return source.once_certain(Next::Last(Reply::Declined(refusal))),
        };
        Ok(match (&mut self.collecting, &mut self.task) {
            (Some(collecting), Some((_, task))) => collecting.follow(next, task, source.now.wall),
            _ => next,
        })
    }

    /// The request's task, if the read key of `held` has signed it.
    fn admit(&mut self, mailbox: &MailboxId, held: &Held) -> Result<&mut Task, Refusal> {
        let key = held.reader(mailbox);
        if self.task.as_ref().is_none_or(|(signer, _)| *signer != key) {
            let request = match self.collecting {
                Some(_) => CheckedRequest::to_be_sealed(&self.unchecked, held),
                None => CheckedRequest::new(&self.unchecked, held),
            }?;
            self.task = Some((key, Task::new(request, &self.unchecked.extras)?));
        }
        Ok(&mut self.task.as_mut().expect("it was there, or has just been made").1)
    }
}
