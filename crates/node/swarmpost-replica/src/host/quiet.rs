//! Judging, for all of a node's groups together, whether their swarm is quiet.
//!
//! The members of a quiet swarm stand in a ring. Each watches only its **ward**, the one before it, and rouses the rest
//! if that falls silent. No quorum changes. See journal/decisions/storage/quiet-swarms.md.

use std::time::Duration;

use swarmpost_base::Moment;

use super::Replicas;

/// A node is calm once it has seen nothing amiss for this long, so a swarm that keeps stumbling stays on its guard.
const CALM_AFTER: Duration = Duration::from_secs(2);
/// A node that sends more frames than this in a tick is busy, and has nothing to gain by resting.
const BUSY_FRAMES: u64 = 40;

#[derive(Default)]
pub struct Quiet {
    calm_at: Moment,
    /// By the last tick.
    frames_sent: u64,
}

impl Replicas {
    /// At each tick.
    pub(super) fn review_quiet(&mut self) {
        let (node, me) = (&self.node, self.node.settings.me);
        let (now, frames_sent) = (node.now, node.totals.frames_sent);
        let is_busy = frames_sent - std::mem::replace(&mut self.quiet.frames_sent, frames_sent) > BUSY_FRAMES;
        let ring = self.groups.values().next().and_then(|first| {
            let voters = &first.membership.voters;
            let ward = *voters.range(..me).next_back().or(voters.last())?;
            let is_untroubled = !is_busy
                && self.parked.is_empty()
                && node.peers.are_all_well(now, ward)
                && self.groups.values().all(|it| it.is_untroubled(node) && it.membership.voters == *voters);
            is_untroubled.then_some((voters, ward))
        });
        match ring {
            Some((voters, ward)) if now >= self.quiet.calm_at => self.node.peers.calm(voters, ward),
            Some(_) => {}
            None => self.raise_alarm(),
        }
    }

    pub(super) fn raise_alarm(&mut self) {
        self.quiet.calm_at = self.node.now + CALM_AFTER;
        self.node.peers.alarm(self.node.now);
    }
}
