//! While link after link is cut within seconds, a follower's groups wait to see whether the next one lasts.
//!
//! Each group costs a request on each link. Its posts are owed within 5 s of the last cut, so it need not be asked sooner.
//! A guard that restarts cuts its links without a word, so the five seconds then count from the start that the next reports.
//! It also goes without a spare route, which is a quarter of its cost, even where links last a little longer.

use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_wire::link::LinkId;

use crate::network::Network;
use crate::timing::{self, FOLLOWER_GAP_MAX, HOLD, PAUSE};

/// Fewer in a row may be chance.
const SHORT_LINKS: u32 = 2;
/// The least gap between probes of a link that groups are waiting for.
const CHECK_TIME: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Cuts {
    /// The read link, and since when.
    link: Option<(LinkId, Moment)>,
    /// Links in a row that have not lasted a follower's five seconds, and that have not lasted [`HOLD`].
    short_links: u32,
    brief_links: u32,
    last_at: Moment,
    hold: Hold,
}

/// Why no group's subscription is opened on the present link.
#[derive(Clone, Copy, Default)]
enum Hold {
    #[default]
    None,
    /// It may not last until then.
    Until(Moment),
    /// It may have died unnoticed before `since`, and is being probed.
    Checking { since: Moment, probe_at: Moment },
}

impl Cuts {
    pub(crate) fn advance(&mut self, network: &mut Network, now: Moment) {
        let link = network.link();
        if let Some((_, since)) = self.link.take_if(|(id, _)| Some(*id) != link) {
            self.short_links = if now < since + FOLLOWER_GAP_MAX { self.short_links + 1 } else { 0 };
            self.brief_links = if now < since + HOLD { self.brief_links + 1 } else { 0 };
            self.last_at = now;
            self.hold = if self.is_spell() { Hold::Until(now) } else { Hold::None };
        }
        self.link = self.link.or(link.map(|id| (id, now)));
        let Some((link, (_, up_at))) = network.read_link().zip(self.link) else { return };
        if let Hold::Until(_) = self.hold {
            let after_cut =
                (self.short_links >= SHORT_LINKS).then(|| self.last_at + (FOLLOWER_GAP_MAX - PAUSE));
            // Its welcome says whether the guard has just started.
            let started_at = if link.is_welcome { link.guard_started_at } else { Some(up_at) };
            // The five seconds count from that start, and the cut may have been noticed seconds later.
            let after_start = started_at.map(|at| at + (FOLLOWER_GAP_MAX - CHECK_TIME));
            self.hold = match after_start.or(after_cut).unwrap_or_default() {
                at if at > now => Hold::Until(at),
                at => Hold::Checking { since: at, probe_at: now },
            };
        }
        if let Hold::Checking { since, probe_at } = self.hold {
            if link.reached_at >= since {
                self.hold = Hold::None;
            } else if probe_at <= now {
                self.hold = Hold::Checking { since, probe_at: now + timing::echo(link.rtt).max(CHECK_TIME) };
                network.probe_read_link();
            }
        }
    }

    pub(crate) fn is_spell(&self) -> bool {
        self.brief_links >= SHORT_LINKS
    }

    /// No group's subscription is opened before this.
    pub(crate) fn groups_at(&self) -> Moment {
        match self.hold {
            Hold::None => Moment::default(),
            Hold::Until(at) | Hold::Checking { probe_at: at, .. } => at,
        }
    }
}
