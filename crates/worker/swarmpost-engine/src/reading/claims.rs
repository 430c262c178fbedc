//! Takes a backlog from the guard that holds it: first the frames with urgent mail, and then the rest in order.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use swarmpost_base::{MailboxId, Moment};
use swarmpost_onion::BranchReplies;
use swarmpost_wire::link::{Claim, Priority, StreamId};

use crate::network::Network;
use crate::requests::{Branch, News, Report};
use crate::retry::Failure;

/// How often a claim is made while the guard gives no receipt.
const TRIES_MAX: usize = 3;

pub(super) struct Claims {
    mailbox: MailboxId,
    branch: Box<Branch>,
    /// Those that still lack frames.
    open: Vec<Open>,
}

struct Open {
    frames: VecDeque<u16>,
    is_pick: bool,
    priority: Priority,
    /// A try with no receipt may only be slow, so it stays. The guard gives the frames to one.
    streams: Vec<StreamId>,
    tries: usize,
}

impl Claims {
    /// The `picks` go at the priority `first`.
    pub fn new(
        mailbox: MailboxId,
        branch: Box<Branch>,
        frames: u16,
        picks: &BTreeSet<u16>,
        first: Priority,
    ) -> Self {
        let open = [(true, first), (false, Priority::Backlog)].map(|(is_pick, priority)| {
            let frames = (0..frames).filter(|frame| picks.contains(frame) == is_pick).collect();
            Open { frames, is_pick, priority, streams: Vec::new(), tries: 0 }
        });
        Self { mailbox, branch, open: open.into_iter().filter(|open| !open.frames.is_empty()).collect() }
    }

    /// Returns the stream of the last, if all could be made.
    pub fn make(&mut self, network: &mut Network, now: Moment) -> Option<StreamId> {
        (0..self.open.len()).try_fold(None, |_, place| self.make_one(network, now, place).map(Some))?
    }

    fn make_one(&mut self, network: &mut Network, now: Moment, place: usize) -> Option<StreamId> {
        let (open, mut frames) = (&mut self.open[place], Vec::<Range<u16>>::new());
        for &frame in &open.frames {
            match frames.last_mut().filter(|run| run.end == frame) {
                Some(run) => run.end += 1,
                None => frames.push(frame..frame + 1),
            }
        }
        let claim = Claim { onion: self.branch.onion, frames };
        let stream = network.claim(now, self.mailbox, self.branch.hops, &claim, open.priority)?;
        open.streams.push(stream);
        open.tries += 1;
        Some(stream)
    }

    pub fn awaits(&self, report: &Report) -> bool {
        self.open.iter().any(|open| open.streams.contains(&report.stream))
    }

    pub fn is_done(&self) -> bool {
        self.open.is_empty()
    }

    pub fn lacks_picks(&self) -> bool {
        self.open.iter().any(|open| open.is_pick)
    }

    pub fn close(&mut self, network: &mut Network) {
        self.open.iter_mut().flat_map(|open| open.streams.drain(..)).for_each(|stream| network.close(stream));
    }

    /// After a failure the branch is of no more use.
    pub fn hear(
        &mut self,
        network: &mut Network,
        now: Moment,
        report: &Report,
    ) -> Result<BranchReplies, Failure> {
        let Some(place) = self.open.iter().position(|open| open.streams.contains(&report.stream)) else {
            return Ok(BranchReplies::default());
        };
        let open = &mut self.open[place];
        match &report.news {
            News::Frame(sealed) => {
                open.streams.extract_if(.., |other| *other != report.stream).for_each(|it| network.close(it));
                let (number, is_pick) = (open.frames.pop_front().ok_or(Failure::Unsettled)?, open.is_pick);
                if open.frames.is_empty() {
                    self.open.remove(place);
                    network.close(report.stream);
                }
                return self.branch.reader.read(number, sealed, is_pick).map_err(|_| Failure::Unsettled);
            }
            News::Late if report.has_word || open.tries >= TRIES_MAX => return Err(Failure::Silence),
            News::Late => drop(self.make_one(network, now, place)),
            News::Ended { failure } => {
                open.streams.retain(|other| *other != report.stream);
                if open.streams.is_empty() {
                    return Err(failure.clone());
                }
            }
            News::Spare | News::Queued | News::Reply { .. } | News::Scrap { .. } => {}
        }
        Ok(BranchReplies::default())
    }
}
