//! The one loop of ask, hear and retry, for work that has one request open at a time.

use swarmpost_base::{Extras, Moment, NodeId};
use swarmpost_mail::Result;
use swarmpost_wire::link::StreamId;
use swarmpost_wire::mail::Reply;

use crate::network::{Ask, Network};
use crate::requests::{News, Report};
use crate::retry::{Failure, Retry};

/// One piece of work's open request, and its history of failure. The default is due at once.
#[derive(Default)]
pub(crate) struct Exchange {
    pub retry: Retry,
    /// What goes with each request.
    pub extras: Extras,
    stream: Option<StreamId>,
}

/// What the work makes of a reply.
pub(crate) enum Heard {
    /// It was of use, and more will follow.
    More,
    /// It was of use, and the last.
    Last,
    /// It makes no sense here.
    Wrong,
}

impl Exchange {
    pub(crate) fn is_open(&self) -> bool {
        self.stream.is_some()
    }

    pub(crate) fn stream(&self) -> Option<StreamId> {
        self.stream
    }

    /// Whether a report is of the open request, and not of one that has been given up.
    pub(crate) fn awaits(&self, report: &Report) -> bool {
        self.stream == Some(report.stream)
    }

    /// When to ask next, unless a request is open.
    pub(crate) fn due_at(&self) -> Option<Moment> {
        (!self.is_open()).then(|| self.retry.due_at())
    }

    pub(crate) fn is_due(&self, now: Moment) -> bool {
        self.due_at().is_some_and(|at| at <= now)
    }

    /// Makes a request in place of any that is open. It stays unmade if it must wait its turn.
    pub(crate) fn ask(&mut self, network: &mut Network, now: Moment, ask: Ask) {
        self.close(network);
        self.stream = network.ask(now, ask, &self.extras, &mut self.retry);
    }

    pub(crate) fn close(&mut self, network: &mut Network) {
        if let Some(stream) = self.stream.take() {
            network.close(stream);
        }
    }

    /// Forgets a request that the network has given up already.
    pub(crate) fn forget(&mut self) {
        self.stream = None;
    }

    /// Takes a late request as failed, and leaves it open, for the caller to close or to [`Exchange::resume`].
    pub(crate) fn set_aside(&mut self, network: &mut Network, now: Moment, report: &Report) {
        self.stream = None;
        self.fail(network, now, &Failure::Silence, report.hops, report.is_read);
    }

    /// Goes on with a request that was set aside or made elsewhere, in place of any that is open.
    pub(crate) fn resume(&mut self, network: &mut Network, stream: StreamId) {
        self.close(network);
        self.stream = Some(stream);
    }

    /// Says that silence is now to be expected.
    pub(crate) fn rest(&self, network: &mut Network) {
        if let Some(stream) = self.stream {
            network.rest(stream, true);
        }
    }

    /// Hands a reply to `take`. Anything else ends the request, sets when it is next due, and is returned.
    pub(crate) fn hear(
        &mut self,
        network: &mut Network,
        now: Moment,
        report: Report,
        take: impl FnOnce(Reply) -> Result<Heard>,
    ) -> Result<Option<Failure>> {
        if !self.awaits(&report) {
            return Ok(None);
        }
        let failure = match report.news {
            News::Spare | News::Queued => return Ok(None),
            News::Reply { reply: Reply::Declined(refusal), .. } => Failure::Declined(refusal),
            News::Reply { reply, .. } => match (mail_bytes(&reply), take(reply)?) {
                (_, Heard::Wrong) => Failure::Unsettled,
                (bytes, heard) => {
                    network.succeed(&mut self.retry, bytes);
                    if matches!(heard, Heard::Last) {
                        self.close(network);
                    }
                    return Ok(None);
                }
            },
            News::Scrap { .. } | News::Frame(_) => Failure::Unsettled,
            News::Late => Failure::Silence,
            News::Ended { failure, .. } => failure,
        };
        self.close(network);
        self.fail(network, now, &failure, report.hops, report.is_read);
        Ok(Some(failure))
    }

    fn fail(
        &mut self,
        network: &mut Network,
        now: Moment,
        failure: &Failure,
        hops: [NodeId; 2],
        is_read: bool,
    ) {
        network.fail(now, &mut self.retry, failure, hops);
        if *failure == Failure::Silence && is_read {
            network.note_late_read(now, &self.retry);
        }
    }
}

fn mail_bytes(reply: &Reply) -> usize {
    match reply {
        Reply::Page(page) => page.items.iter().map(|item| item.body.len()).sum(),
        Reply::Part { body: Some(body), .. } => body.len(),
        _ => 0,
    }
}
