//! Whether a reader may have the next reply. That is judged afresh whenever the mailbox's record has changed.

use swarmpost_base::PublicKey;
use swarmpost_onion::UncheckedRequest;
use swarmpost_wire::dates::WANTS_TIME;
use swarmpost_wire::held::RecordPages;
use swarmpost_wire::mail::{Fetch, Op, Refusal, Reply, SKIP_THROUGH, Span};
use swarmpost_wire::record::TURNS;

use super::fork::Fork;
use super::marking::Branch;
use super::source::Source;
use super::task::{Failure, Next, Task};
use crate::checked::{CheckedRequest, record_wanted};
use crate::locks::{may_be_behind, with_deposits};

/// The newest fifty usually end within this, so their last does not wait for a long frame.
const NEWEST_BYTES: u64 = 32 * 1024;

pub struct Reader {
    pub fork: Fork,
    pub is_slice: bool,
    /// How much goes in short frames, if not the usual.
    pub opening_bytes: Option<u64>,
    unchecked: UncheckedRequest,
    state: State,
}

enum State {
    New,
    /// The request was signed by this read key.
    Reading(PublicKey, Task),
    /// It is sent the record, and no more mail.
    Learning(Box<RecordPages>),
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
        Self { is_slice, opening_bytes, fork: Fork::new(&unchecked.extras), unchecked, state: State::New }
    }

    /// The reader of the backlog whose marks have just been given, and the size of its frames.
    pub fn take_branch(&mut self) -> Option<(Self, usize)> {
        let State::Reading(signer, Task::Pages(pages)) = &mut self.state else { return None };
        let Branch { pages, frame_bytes } = *pages.branch.take()?;
        // It follows nothing and is sent no record. If the read key changes, no signature fits this, and it ends.
        let mut unchecked = self.unchecked.clone();
        unchecked.request.op = Op::Fetch(Fetch::default());
        let state = State::Reading(*signer, Task::Pages(pages.into()));
        Some((Self { is_slice: true, opening_bytes: None, state, ..Self::new(unchecked) }, frame_bytes))
    }

    pub fn follows(&self) -> bool {
        matches!(&self.unchecked.request.op, Op::Fetch(fetch) if fetch.follow)
    }

    pub fn is_subscribed(&self) -> bool {
        matches!(&self.state, State::Reading(_, task) if task.is_subscribed())
    }

    pub fn next(&mut self, source: &mut Source<'_>) -> Result<Next, Failure> {
        if let State::Learning(pages) = &mut self.state {
            let page = pages.next().expect("the stream ends with the last page");
            let next = if page.end { Next::Last } else { Next::More };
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
        if let Some(known) = record_wanted(&self.unchecked.request.op, held) {
            if !source.is_certain()? {
                return Ok(Next::AwaitFreshness);
            }
            let first =
                if let Op::GetRecordFrom(_, first) = self.unchecked.request.op { first } else { (0, 0) };
            let pages = held.pages(&known, source.oldest_record()?).starting_at(first);
            let pages = pages.with_keeping(crate::note::keeping_in(source.age, source.mailbox, held));
            let pages = pages.with_time(self.unchecked.extras.get(WANTS_TIME).map(|()| source.now.wall));
            let latest = held.id().number.min(if first.0 == TURNS { first.1 } else { u32::MAX });
            self.state = State::Learning(pages.with_turns(source.turns(latest, known.id.number)?).into());
            return self.next(source);
        }
        let key = held.reader(source.mailbox);
        match &mut self.state {
            State::Reading(signer, task) if *signer == key => task.next(source),
            _ => match CheckedRequest::new(&self.unchecked, held)
                .and_then(|it| Task::new(it, &self.unchecked.extras))
            {
                Ok(task) => {
                    self.state = State::Reading(key, task);
                    self.next(source)
                }
                Err(refusal) => source.once_certain(Next::Last(Reply::Declined(refusal))),
            },
        }
    }
}
