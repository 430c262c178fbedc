//! One of a mailbox's reads, through all its tries.

use swarmpost_base::Moment;
use swarmpost_mail::Followed;
use swarmpost_wire::custody::READS_IN;
use swarmpost_wire::link::{Priority, StreamId};
use swarmpost_wire::mail::{Fetch, MARKED, Op, Reply, Request};

use super::open::Open;
use super::slices;
use crate::exchange::Exchange;
use crate::network::{Ask, Network};
use crate::paths::Aim;
use crate::requests::{News, Owner, Report};

#[derive(Default)]
pub(super) struct Stream {
    pub exchange: Exchange,
    /// Present while the exchange is open.
    pub open: Option<Open>,
    /// An earlier try, which may only be slow. The first to bring an answer is kept.
    pub late: Option<(StreamId, Open)>,
}

impl Stream {
    pub(super) fn ask(
        &mut self,
        network: &mut Network,
        now: Moment,
        stored: &Followed,
        fetch: Fetch,
        priority: Priority,
        spare: bool,
    ) {
        let mailbox = stored.mailbox;
        let ask = Ask {
            owner: Owner::Reader(mailbox),
            request: Request { mailbox, op: Op::Fetch(fetch) },
            key: Some(&stored.key),
            priority,
            aim: if stored.shared { Aim::Any } else { Aim::Leader },
            spare,
        };
        let epochs = network.map().map().map(|map| map.epochs(map.shard_of(&mailbox))).unwrap_or_default();
        self.exchange.extras.set(READS_IN, &epochs.current());
        tracing::trace!(?priority, span = ?fetch.span, "reading");
        self.exchange.ask(network, now, ask);
        let block_frames = stored.shared.then(|| slices::block_frames(network));
        let open = Open { block_frames, ..Open::new(now, fetch, stored, epochs.names()) };
        self.open = self.exchange.is_open().then_some(open);
    }

    pub(super) fn close(&mut self, network: &mut Network) {
        self.exchange.close(network);
        self.open = None;
        self.close_late(network);
    }

    pub(super) fn is_flowing(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.resting_since.is_none())
            && !self.exchange.retry.is_persistent()
    }

    /// Whether it may yet bring a slice.
    pub(super) fn awaits_marks(&self) -> bool {
        self.exchange.extras.get(MARKED).is_some()
            && self.open.as_ref().is_some_and(|open| !open.has_marks || open.slice.is_some())
    }

    pub(super) fn opens(&self) -> impl Iterator<Item = &Open> {
        self.open.iter().chain(self.late.as_ref().map(|(_, open)| open))
    }

    pub(super) fn close_late(&mut self, network: &mut Network) {
        self.late.take().into_iter().for_each(|(stream, _)| network.close(stream));
    }

    /// Gives a read that is late with its first answer, if none is kept yet.
    pub(super) fn set_aside(&mut self, network: &mut Network, now: Moment, report: &Report) -> Option<Open> {
        let is_late = matches!(report.news, News::Late) && !self.exchange.retry.is_answered();
        let is_kept = is_late && self.exchange.awaits(report) && self.late.is_none();
        let open = self.open.take_if(|_| is_kept)?;
        self.exchange.set_aside(network, now, report);
        Some(open)
    }

    /// Has another member asked as well, if a first try stands in a queue. Nothing has failed, and the try keeps its place.
    /// A swarm's members are seldom all as busy. If they are, nobody asks a third.
    pub(super) fn look_elsewhere(&mut self, report: &Report) {
        let retry = &self.exchange.retry;
        let is_first = self.late.is_none() && retry.failures() == 0 && !retry.is_answered();
        let is_queued = matches!(report.news, News::Queued) && self.exchange.awaits(report);
        if let Some(open) = self.open.take_if(|_| is_first && is_queued) {
            self.exchange.forget();
            self.exchange.retry.pass_over(report.hops[1]);
            self.late = Some((report.stream, open));
        }
    }

    /// Settles which of two tries goes on.
    pub(super) fn hear_of_late(&mut self, network: &mut Network, report: &Report) {
        let is_answer = matches!(
            report.news,
            News::Reply { reply: Reply::Page(_) | Reply::Record(_) | Reply::Marks(_), .. }
        );
        if let Some((stream, open)) = self.late.take_if(|(stream, _)| is_answer && *stream == report.stream) {
            self.exchange.resume(network, stream);
            self.open = Some(open);
        }
        let is_over = matches!(report.news, News::Reply { .. } | News::Ended { .. })
            && self.late.as_ref().is_some_and(|(stream, _)| *stream == report.stream);
        if is_over || is_answer && self.exchange.awaits(report) {
            self.close_late(network);
        }
    }
}
