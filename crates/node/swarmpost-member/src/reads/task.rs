//! What one reader is told next.

use std::collections::VecDeque;

use swarmpost_base::Extras;
use swarmpost_wire::mail::{ItemId, Lane, Op, PART_ENDS, PartRange, Refusal, Reply};

use super::jobs::{Read, Want};
use super::pages::Pages;
use super::source::{Cold, Source};
use crate::checked::CheckedRequest;
use crate::ledger::Fault;

/// How many of a request's parts one job looks up or reads.
const PARTS_AHEAD_MAX: usize = 16;

pub enum Task {
    Pages(Box<Pages>),
    /// Each range with where its first part is cut off.
    Parts(VecDeque<(PartRange, Option<u16>)>),
}

pub enum Next {
    More(Reply),
    /// What follows begins a new frame.
    EndOfFrame(Reply),
    Last(Reply),
    /// Until a read index comes, or the log is applied up to one.
    AwaitFreshness,
    /// Until there is mail.
    AwaitMail,
    /// Until its turn at the disk.
    AwaitDisk(Lane),
    /// Until this job has run.
    Read(Read),
}

pub enum Failure {
    Refused(Refusal),
    Fault(Fault),
    /// The reply needs something from the disk, and is to be started afresh once that is read.
    Cold(Want),
}

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

impl Task {
    pub fn new(request: CheckedRequest<'_>, extras: &Extras) -> Result<Self, Refusal> {
        match &request.op {
            Op::Fetch(fetch) => Ok(Self::Pages(Pages::new(*fetch, extras).into())),
            Op::Parts(ranges) => {
                let ends = extras.get(PART_ENDS).into_iter().flatten().chain(std::iter::repeat(None));
                Ok(Self::Parts(ranges.iter().copied().zip(ends).collect()))
            }
            _ => Err(Refusal::Malformed),
        }
    }

    pub fn is_subscribed(&self) -> bool {
        matches!(self, Self::Pages(pages) if pages.subscribed)
    }

    /// Hears that a record goes before its next reply.
    pub fn note_record(&mut self) {
        if let Self::Pages(pages) = self {
            pages.at_end = false;
        }
    }

    pub fn next(&mut self, source: &mut Source<'_>) -> Result<Next, Failure> {
        match self {
            Self::Pages(pages) => pages.next(source),
            Self::Parts(ranges) => next_part(ranges, source),
        }
    }
}

fn next_part(
    ranges: &mut VecDeque<(PartRange, Option<u16>)>,
    source: &mut Source<'_>,
) -> Result<Next, Failure> {
    let ahead = || {
        let parts = |(range, _): &(PartRange, Option<u16>)| {
            let PartRange { id, first, count, .. } = *range;
            (0..count).map(move |passed| ItemId { id, part: Some(first + passed) })
        };
        ranges.iter().flat_map(parts).take(PARTS_AHEAD_MAX)
    };
    let (range, end) = *ranges.front().expect("a request names a part, and its stream ends with the last");
    let (id, index) = (range.id, range.first);
    let wanted = ItemId { id, part: Some(index) };
    let body =
        match source.find_part(wanted).map_err(|Cold| Failure::Cold(Want::Places(ahead().collect())))? {
            Some(stored) => {
                let Some(item) = source.item(&stored)? else {
                    let parts = ahead().map_while(|part| source.find_part(part).ok().flatten());
                    return Err(Failure::Cold(Want::Parts(parts.collect())));
                };
                source.note_sent(&stored);
                if item.item_id() != wanted {
                    return Err(Fault::Mismatch.into());
                }
                let end = item.body.len().min(end.map_or(usize::MAX, usize::from));
                Some(item.body.slice(end.min(range.skip_bytes.into())..end))
            }
            None if source.is_certain()? => None,
            None => return Ok(Next::AwaitFreshness),
        };
    ranges[0] = (PartRange { id, first: index + 1, count: range.count - 1, skip_bytes: 0 }, None);
    ranges.pop_front_if(|(range, _)| range.count == 0);
    let part = Reply::Part { id, index, body };
    Ok(if ranges.is_empty() { Next::Last(part) } else { Next::More(part) })
}
