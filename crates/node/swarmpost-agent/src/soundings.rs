//! A relay's measurements of the other sites, which tell the directory that one is slow or gone.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::seq::IteratorRandom;
use swarmpost_base::{Moment, NodeId, Random};
use swarmpost_map::{Network, NodeRole, SiteId};
use swarmpost_service::Action;
use swarmpost_wire::report::{Control, RoundTrips};

use crate::{NEVER, send};

const GAP: Duration = Duration::from_millis(500);
/// A site's round trip is the median of this many, each to a node drawn afresh, so one bad node counts for nothing.
const SAMPLES: usize = 5;
/// An echo that takes this long counts as lost.
const PATIENCE: Duration = Duration::from_secs(2);
/// A site that has sent no echo for this long, even a late one, is silent.
const SILENT_AFTER: Duration = Duration::from_secs(10);
/// A change by this much, and by half, is reported at once.
const NEWS: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Soundings {
    sites: BTreeMap<SiteId, Site>,
    next_round: Moment,
}

#[derive(Default)]
struct Site {
    nodes: Vec<NodeId>,
    /// When each echo that is awaited was asked for.
    awaited: VecDeque<Moment>,
    round_trips: VecDeque<Duration>,
    heard: Moment,
    reported: Duration,
}

impl Site {
    fn note(&mut self, round_trip: Duration) {
        self.round_trips.push_front(round_trip);
        self.round_trips.truncate(SAMPLES);
    }

    fn median(&self) -> Option<Duration> {
        let mut sorted = Vec::from(self.round_trips.clone());
        sorted.sort_unstable();
        (sorted.len() == SAMPLES).then(|| sorted[SAMPLES / 2])
    }
}

impl Soundings {
    pub fn learn(&mut self, now: Moment, Network { map, roster, .. }: &Network, me: NodeId) {
        self.sites.values_mut().for_each(|site| site.nodes.clear());
        if let Some(home) = roster.site(me).filter(|_| roster.nodes[&me].role == NodeRole::Relay) {
            for &node in map.onion_keys.keys() {
                if let Some(site) = roster.site(node).filter(|site| *site != home) {
                    self.sites
                        .entry(site)
                        .or_insert_with(|| Site { heard: now, ..Site::default() })
                        .nodes
                        .push(node);
                }
            }
        }
        self.sites.retain(|_, site| !site.nodes.is_empty());
    }

    pub fn hear(&mut self, now: Moment, from: Option<SiteId>, asked_at: Moment) {
        let Some(site) = from.and_then(|site| self.sites.get_mut(&site)) else { return };
        site.heard = now;
        if let Ok(place) = site.awaited.binary_search(&asked_at) {
            site.awaited.remove(place);
            site.note(now - asked_at);
        }
    }

    pub fn has_news(&self) -> bool {
        let differs = |one: Duration, other| one.abs_diff(other) > NEWS.max(one.max(other) / 2);
        self.sites.values().any(|site| site.median().is_some_and(|median| differs(median, site.reported)))
    }

    pub fn report(&mut self, now: Moment) -> RoundTrips {
        let sites = self.sites.iter_mut().filter_map(|(&id, site)| {
            site.reported = site.median()?;
            Some((id, (now - site.heard < SILENT_AFTER).then_some(site.reported)))
        });
        sites.collect()
    }

    pub fn next_round(&self) -> Moment {
        if self.sites.is_empty() { NEVER } else { self.next_round }
    }

    pub fn sound(
        &mut self,
        now: Moment,
        is_connected: impl Fn(NodeId) -> bool,
        random: &mut Random,
        out: &mut Vec<Action>,
    ) {
        self.next_round = now + GAP;
        for site in self.sites.values_mut() {
            while site.awaited.front().is_some_and(|asked_at| now - *asked_at >= PATIENCE) {
                site.awaited.pop_front();
                site.note(PATIENCE);
            }
            site.awaited.push_back(now);
            if let Some(&node) = site.nodes.iter().filter(|node| is_connected(**node)).choose(random) {
                send(out, node, &Control::Sound(now.0));
            }
        }
    }
}
