//! Backlogs that wait for their workers to say which frames go first.
//!
//! A branch has credit for each frame as soon as that is here. So nothing that the member hears depends on the claims.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::Moment;
use swarmpost_base::limits::{BRANCH_BYTES_MAX, BRANCH_FRAMES_MAX, REPLY_FRAME_BYTES_MAX};
use swarmpost_service::Context;
use swarmpost_wire::link::{Breakage, Claim, Down, LinkId, OnionName, StreamId};
use swarmpost_wire::peer::Forward;

use super::{BUSY, Guard, QUEUED_BYTES_MAX, STREAMS_PER_LINK_MAX, Stream, StreamKey, down};
use crate::circuits::{Leg, forward};
use crate::{NEVER, flow::Flow};

/// A worker claims a branch once the marks have crossed its link. A later claim fails, and the member is asked again.
const UNCLAIMED_MAX: Duration = Duration::from_secs(30);
/// A worker makes two, and either again if it has no receipt.
const CLAIMS_MAX: usize = 4;
/// What a claim's receipt announces: the time in which a whole branch comes from its member.
const FRAMES_WAIT_MS: u16 = 1500;
/// A guard that holds more than the first opens no branch, and past the second it takes no more of any. The reader then asks
/// the member, which sends only as fast as the link takes it.
const OPENED_BELOW_BYTES: u64 = QUEUED_BYTES_MAX / 4;
const TAKEN_BELOW_BYTES: u64 = QUEUED_BYTES_MAX / 2;

pub type BranchKey = (LinkId, OnionName);

#[derive(Default)]
pub struct Branches {
    all: BTreeMap<BranchKey, Branch>,
    pub legs: BTreeMap<Leg, BranchKey>,
    expiries: BTreeSet<(Moment, BranchKey)>,
}

struct Branch {
    /// Until the member has sent all.
    flow: Option<Flow>,
    /// Every frame so far. Those that have been claimed are gone.
    frames: Vec<Option<Bytes>>,
    arrived_bytes: usize,
    held_bytes: u64,
    /// Each with the frames that it still waits for.
    claims: Vec<(StreamId, VecDeque<Range<u16>>)>,
    was_claimed: bool,
    /// Whether its frames have had to wait at the middle.
    is_delayed: bool,
    expires_at: Moment,
}

impl Branch {
    /// The time that it has spent at the middle does not count against its worker.
    fn renew(&mut self, now: Moment, key: BranchKey, expiries: &mut BTreeSet<(Moment, BranchKey)>) {
        expiries.remove(&(std::mem::replace(&mut self.expires_at, now + UNCLAIMED_MAX), key));
        expiries.insert((self.expires_at, key));
    }
}

impl Branches {
    pub fn held_bytes(&self) -> impl Iterator<Item = (LinkId, u64)> {
        self.all.iter().map(|((link, _), branch)| (*link, branch.held_bytes))
    }
}

impl Guard {
    /// `trunk` is the stream whose circuit has branched, if that is still wanted.
    pub(super) fn open_branch(&mut self, cx: &mut Context<'_>, trunk: Option<StreamKey>, leg: Leg) {
        let key = trunk.and_then(|trunk| match self.streams.get(&trunk)? {
            Stream::Flowing(flow) => Some((trunk.0, flow.onion)),
            _ => None,
        });
        let Branches { all, legs, expiries } = &mut self.branches;
        let Some(key) = key.filter(|key| !all.contains_key(key) && self.queued_bytes <= OPENED_BELOW_BYTES)
        else {
            return forward(cx, leg, Forward::Close);
        };
        let expires_at = cx.now.moment + UNCLAIMED_MAX;
        let (flow, (frames, claims)) = (Some(Flow::new(leg, key.1)), Default::default());
        all.insert(
            key,
            Branch {
                flow,
                frames,
                arrived_bytes: 0,
                held_bytes: 0,
                claims,
                was_claimed: false,
                is_delayed: false,
                expires_at,
            },
        );
        legs.insert(leg, key);
        expiries.insert((expires_at, key));
    }

    pub(super) fn hold(&mut self, cx: &mut Context<'_>, leg: Leg, sealed: Bytes, last: bool) {
        let Some(&key) = self.branches.legs.get(&leg) else { return };
        let Some(branch) = self.branches.all.get_mut(&key) else { return };
        let bytes = sealed.len();
        branch.arrived_bytes += bytes;
        if bytes > REPLY_FRAME_BYTES_MAX
            || branch.arrived_bytes > BRANCH_BYTES_MAX
            || branch.frames.len() == BRANCH_FRAMES_MAX
        {
            return self.drop_branch(cx, key);
        }
        branch.frames.push(Some(sealed));
        branch.held_bytes += bytes as u64;
        self.queued_bytes += bytes as u64;
        if branch.is_delayed {
            branch.renew(cx.now.moment, key, &mut self.branches.expiries);
        }
        if last {
            return self.end_branch(cx, leg);
        }
        if self.queued_bytes > TAKEN_BELOW_BYTES {
            forward(cx, leg, Forward::Close);
            return self.end_branch(cx, leg);
        }
        if let Some(flow) = &mut branch.flow {
            flow.queued_bytes += bytes as u32;
            flow.drain(cx, bytes as u32, self.congested.contains_key(&leg.0));
        }
        self.serve_claims(cx, key);
    }

    pub(super) fn delay_branch(&mut self, cx: &mut Context<'_>, leg: Leg) {
        let Some(&key) = self.branches.legs.get(&leg) else { return };
        let Some(branch) = self.branches.all.get_mut(&key) else { return };
        branch.is_delayed = true;
        branch.renew(cx.now.moment, key, &mut self.branches.expiries);
        branch.claims.iter().for_each(|&(stream, _)| down(cx, (key.0, stream), Down::Delayed));
    }

    /// No more will come by `leg`. What has come can still be claimed.
    pub(super) fn end_branch(&mut self, cx: &mut Context<'_>, leg: Leg) {
        if let Some(key) = self.branches.legs.remove(&leg) {
            self.branches.all.entry(key).and_modify(|branch| branch.flow = None);
            self.serve_claims(cx, key);
        }
    }

    pub fn claim(&mut self, cx: &mut Context<'_>, stream: StreamKey, claim: Claim) {
        self.forget(cx, stream);
        let key = (stream.0, claim.onion);
        let branch = self.branches.all.get_mut(&key).filter(|branch| branch.claims.len() < CLAIMS_MAX);
        let Some(branch) = branch.filter(|_| claim.is_valid()) else {
            return down(cx, stream, Down::Broken(Breakage::Lost));
        };
        let load = self.loads.entry(stream.0).or_default();
        if load.streams >= STREAMS_PER_LINK_MAX {
            return down(cx, stream, Down::Broken(BUSY));
        }
        load.streams += 1;
        branch.claims.push((stream.1, claim.frames.into()));
        branch.was_claimed = true;
        self.streams.insert(stream, Stream::Claiming(claim.onion, 0));
        down(cx, stream, Down::Taken { spare_after_ms: FRAMES_WAIT_MS });
        if branch.is_delayed && branch.flow.is_some() {
            down(cx, stream, Down::Delayed);
        }
        self.serve_claims(cx, key);
    }

    /// Passes on the frames that are claimed and here, and breaks each claim whose next frame never will be.
    fn serve_claims(&mut self, cx: &mut Context<'_>, key: BranchKey) {
        let Some(branch) = self.branches.all.get_mut(&key) else { return };
        let mut broken = Vec::new();
        for (stream, runs) in &mut branch.claims {
            let stream = (key.0, *stream);
            while let Some(run) = runs.front_mut() {
                let Some(sealed) = branch.frames.get_mut(usize::from(run.start)).and_then(Option::take)
                else {
                    let is_coming = branch.flow.is_some() && usize::from(run.start) >= branch.frames.len();
                    broken.extend((!is_coming).then_some(stream));
                    break;
                };
                run.start += 1;
                runs.pop_front_if(|run| run.start == run.end);
                branch.held_bytes -= sealed.len() as u64;
                self.streams.entry(stream).and_modify(|it| {
                    let queued = it.queued_bytes() as u32 + sealed.len() as u32;
                    *it = if runs.is_empty() {
                        Stream::Ending(queued)
                    } else {
                        Stream::Claiming(key.1, queued)
                    };
                });
                down(cx, stream, Down::Reply { route: 0, sealed, last: runs.is_empty() });
            }
        }
        branch.claims.retain(|(stream, runs)| !runs.is_empty() && !broken.contains(&(key.0, *stream)));
        if branch.flow.is_none() && branch.held_bytes == 0 {
            self.drop_branch(cx, key);
        }
        broken.into_iter().for_each(|stream| self.break_stream(cx, stream, Breakage::Lost));
    }

    /// A claim's stream has gone. A worker gives up all of a branch at once, so nothing is kept for a later claim.
    pub(super) fn withdraw(&mut self, cx: &mut Context<'_>, key: BranchKey, stream: StreamId) {
        let Some(Branch { claims, .. }) = self.branches.all.get_mut(&key) else { return };
        if claims.extract_if(.., |(other, _)| *other == stream).count() > 0 && claims.is_empty() {
            self.drop_branch(cx, key);
        }
    }

    pub(super) fn drop_if_never_claimed(&mut self, cx: &mut Context<'_>, key: BranchKey) {
        if self.branches.all.get(&key).is_some_and(|branch| !branch.was_claimed) {
            self.drop_branch(cx, key);
        }
    }

    pub(super) fn drop_branches(&mut self, cx: &mut Context<'_>, link: LinkId) {
        while let Some((&key, _)) =
            self.branches.all.range((link, OnionName::default())..).next().filter(|(key, _)| key.0 == link)
        {
            self.drop_branch(cx, key);
        }
    }

    /// Returns when to call again.
    pub(super) fn expire_branches(&mut self, cx: &mut Context<'_>) -> Moment {
        while let Some(&(at, key)) = self.branches.expiries.first() {
            if at > cx.now.moment {
                return at;
            }
            self.drop_branch(cx, key);
        }
        NEVER
    }

    fn drop_branch(&mut self, cx: &mut Context<'_>, key: BranchKey) {
        let Some(branch) = self.branches.all.remove(&key) else { return };
        self.branches.expiries.remove(&(branch.expires_at, key));
        self.queued_bytes -= branch.held_bytes;
        if let Some(Flow { leg, .. }) = branch.flow {
            self.branches.legs.remove(&leg);
            forward(cx, leg, Forward::Close);
        }
        for (stream, _) in branch.claims {
            self.break_stream(cx, (key.0, stream), Breakage::Lost);
        }
    }
}
