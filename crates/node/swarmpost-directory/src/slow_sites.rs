//! Marking the sites that the others find slow or silent, so that leaders and paths avoid them.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_map::{Roster, SiteId};

use crate::fleet::{Fleet, lower_median};

/// A site is slow if its round trip is over twice the usual site's, and this much more.
const MARGIN: Duration = Duration::from_millis(300);
/// It stays marked until it has been well within that for this long. Each change costs a map and some handovers.
const PROBATION: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct SlowSites {
    last_seen_slow: BTreeMap<SiteId, Moment>,
}

impl SlowSites {
    pub fn mark(&mut self, roster: &mut Roster, fleet: &Fleet) {
        let round_trips = fleet.round_trips(roster);
        let usual = lower_median(round_trips.values().copied().collect()).unwrap_or_default();
        let limit = usual.saturating_mul(2).saturating_add(MARGIN);
        for site in Vec::from_iter(roster.sites().map(|(site, _)| site)) {
            let was_slow = roster.is_slow(site);
            let is_over = round_trips
                .get(&site)
                .is_some_and(|&round_trip| round_trip > if was_slow { limit / 4 * 3 } else { limit });
            let last_seen_slow = self.last_seen_slow.entry(site).or_insert(fleet.now());
            if is_over {
                *last_seen_slow = fleet.now();
            }
            let is_slow = is_over || was_slow && fleet.now() - *last_seen_slow < PROBATION;
            if is_slow != was_slow {
                tracing::info!(site = roster.site_name(site), is_slow, "a site's links have changed");
                roster.set_slow(site, is_slow);
            }
        }
    }
}
