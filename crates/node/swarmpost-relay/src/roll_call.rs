//! Whom a relay pings when it has lost a peer. That may be the first sign of a cut, which idle links would not show for half a minute.
//!
//! In a large fleet some node is always leaving, so a sample is asked first, and everybody only if it shows many missing.

use std::time::Duration;

use rand::seq::IndexedRandom;
use swarmpost_base::{Moment, NodeId};
use swarmpost_service::Context;

use crate::{peers::Peers, reach};

/// Losses this soon after everybody was asked are that roll call's own findings, and cause no other.
const ROLL_CALL_TIME: Duration = Duration::from_secs(2);
/// No cut changes a relay's reach unless it takes a quarter of the members. About one sample in 10,000 misses that.
const SAMPLE: usize = 96;
const MISSING_MIN: usize = 10;
const SAMPLE_WAIT: Duration = Duration::from_millis(750);
/// A relay pings a swarm that has been silent for this long, and looks for such swarms this often.
const SWARM_QUIET_AFTER: Duration = Duration::from_secs(3);
const SWARMS_CHECK_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct RollCall {
    ends: Moment,
    /// With when it is judged.
    sample: Option<(Moment, Vec<NodeId>)>,
    next_swarms_check: Moment,
}

impl RollCall {
    pub fn follow_losses(&mut self, cx: &mut Context<'_>, peers: &mut Peers) {
        let (now, lost) = (cx.now.moment, std::mem::take(&mut peers.lost));
        let is_wide = self.sample.take_if(|(due, _)| *due <= now).is_some_and(|(_, sample)| {
            sample.into_iter().filter(|&node| peers.is_missing(node)).count() >= MISSING_MIN
        });
        if lost.is_empty() && !is_wide || now < self.ends {
            return;
        }
        let mut hops = reach::next_hops(cx);
        hops.retain(|&node| peers.usable(node));
        if is_wide || hops.len() <= 2 * SAMPLE {
            self.ends = now + ROLL_CALL_TIME;
            return hops.into_iter().for_each(|node| peers.call(cx, node));
        }
        let network = cx.network;
        let swarms = network.map.swarms.values().filter(|members| members.iter().any(|it| lost.contains(it)));
        swarms.flatten().filter(|mate| hops.contains(mate)).for_each(|&mate| peers.call(cx, mate));
        if self.sample.is_none() {
            let sample = Vec::from_iter(hops.sample(cx.random, SAMPLE).copied());
            sample.iter().for_each(|&node| peers.call(cx, node));
            self.sample = Some((now + SAMPLE_WAIT + peers.delays.slack(now), sample));
        }
    }

    /// Pings one member of each swarm that has been silent, and returns when to do so again. Any member that lives says so
    /// if it has no quorum, but nobody speaks for a swarm that has frozen or been cut off whole.
    pub fn call_quiet_swarms(
        &mut self,
        cx: &mut Context<'_>,
        peers: &mut Peers,
        swarms: impl IntoIterator<Item: AsRef<[NodeId]>>,
    ) -> Moment {
        let now = cx.now.moment;
        if now >= self.next_swarms_check {
            self.next_swarms_check = now + SWARMS_CHECK_EVERY;
            for swarm in swarms {
                let members = swarm.as_ref();
                if members.iter().all(|&node| now >= peers.heard_at(node) + SWARM_QUIET_AFTER)
                    && let Some(&node) = members.iter().find(|&&node| peers.is_heard(node))
                {
                    peers.call(cx, node);
                }
            }
        }
        self.next_swarms_check
    }
}
