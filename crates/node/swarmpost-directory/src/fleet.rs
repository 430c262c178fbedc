//! What the leader has heard from the fleet. None of it is stored: a new leader listens afresh.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{Extras, Moment, NodeId, Now, ShardId, WallTime};
use swarmpost_map::{Network, NodeState, Roster, ShardPlan, SiteId, WebKey};
use swarmpost_wire::report::{CopyHealth, NodeReport, RoundTrips, ShardReport, report_interval};

use crate::{hindrances::HindranceNews, silences::Silences};

const LOAD_MEMORY: Duration = Duration::from_secs(60);
/// A load is lasting once it has held for a whole one of these, and since. No storm is that long.
const LOAD_PERIOD: Duration = Duration::from_mins(5);
/// How long a running node may take to learn that it has been admitted.
const ENROLMENT_WAIT: Duration = Duration::from_secs(5);
/// So few silent nodes are never a reason for the directory to doubt itself.
const SILENT_NODES_BELIEVED: usize = 2;
/// What relays say of a site counts once they stand in this many others.
const WITNESS_SITES_MIN: usize = 2;

pub(crate) struct Fleet {
    now: Moment,
    listening_since: Moment,
    /// Silence before this does not count towards `replace_after`.
    trusted_since: Moment,
    suspects_itself: bool,
    patience: Duration,
    sightings: BTreeMap<NodeId, Sighting>,
    /// The nodes whose reports this leader does not hear. See [`crate::admin::Request::Shun`].
    pub shunned: Vec<NodeId>,
    /// What guards have asked to have published.
    pub web_keys: BTreeMap<NodeId, WebKey>,
    /// When this leader first saw each node in the roster. Nothing was expected of it before.
    listed_since: BTreeMap<NodeId, Moment>,
    /// For each lost node, a version of the network that says so.
    lost_in: BTreeMap<NodeId, u64>,
    /// Requests a second, for each shard.
    loads: Vec<f64>,
    /// The least that each has been in the last period, and in this one.
    least_loads: Vec<[f64; 2]>,
    load_period_began: Moment,
    pub hindrances: HindranceNews,
    pub silences: Silences,
}

/// The term and index of the last entry that a new history could keep, and the copy's own history.
///
/// Terms rise from one history to the next. So a copy of the later one is the better only once it has been filled up to its start.
pub(crate) type LogEnd = ((u64, u64), u64);

pub(crate) struct Sighting {
    /// Its shards are in order.
    pub report: NodeReport,
    /// What came with it.
    pub extras: Extras,
    /// Its clock less the leader's.
    pub clock_offset_ms: i64,
    /// The newest version that it holds or has been sent.
    pub version_sent: u64,
    /// Since when it has called each of these copies stranded, without a break.
    stranded_since: BTreeMap<ShardId, Moment>,
    /// The best log that it has reported of each shard that has been stranded, until that copy counts again.
    best_stranded: BTreeMap<ShardId, LogEnd>,
    heard: Moment,
    /// When it last reported with a disk that worked.
    heard_sound: Moment,
    connected: bool,
    /// When its present run of reports began.
    connected_at: Moment,
    /// The next hops to which it has no link, in order, if it is a relay. They follow each report.
    unlinked: Vec<NodeId>,
    round_trips: RoundTrips,
}

impl Fleet {
    pub fn new(now: Moment, roster: &Roster, shard_count: u32) -> Self {
        Self {
            now,
            listening_since: now,
            trusted_since: now,
            suspects_itself: false,
            patience: patience(roster),
            sightings: BTreeMap::new(),
            hindrances: HindranceNews::default(),
            silences: Silences::default(),
            shunned: Vec::new(),
            web_keys: BTreeMap::new(),
            listed_since: roster.nodes.keys().map(|&node| (node, now)).collect(),
            lost_in: BTreeMap::new(),
            loads: vec![0.0; shard_count as usize],
            least_loads: vec![[0.0; 2]; shard_count as usize],
            load_period_began: now,
        }
    }

    pub fn hear(&mut self, now: Now, node: NodeId, mut report: NodeReport) -> &mut Sighting {
        report.shards.retain(|copy| (copy.shard.0 as usize) < self.loads.len());
        report.shards.sort_by_key(|copy| copy.shard);
        for copy in &report.shards {
            let before =
                self.last_copy(node, copy.shard).map_or(copy.requests_total, |old| old.requests_total);
            self.loads[copy.shard.0 as usize] +=
                copy.requests_total.saturating_sub(before) as f64 / LOAD_MEMORY.as_secs_f64();
        }
        let clock_offset_ms = report.wall.0.wrapping_sub(now.wall.0) as i64;
        let old = self.sightings.get(&node).filter(|old| old.connected);
        let connected_at = old
            .filter(|old| now.moment - old.heard < self.patience)
            .map_or(now.moment, |old| old.connected_at);
        let version_sent = old.map_or(0, |old| old.version_sent).max(report.version);
        let since = |shard| old.and_then(|old| old.stranded_since.get(&shard).copied()).unwrap_or(now.moment);
        // A copy that has just begun a new history starts its count again.
        let is_renewed = |copy: &ShardReport| {
            self.last_copy(node, copy.shard).is_some_and(|old| old.history != copy.history)
        };
        let stranded = report.shards.iter().filter(|copy| copy.health.is_stranded() && !is_renewed(copy));
        let stranded_since = stranded.map(|copy| (copy.shard, since(copy.shard))).collect();
        let mut best_stranded =
            self.sightings.get(&node).map(|old| old.best_stranded.clone()).unwrap_or_default();
        for copy in &report.shards {
            if copy.health == CopyHealth::Current {
                best_stranded.remove(&copy.shard);
            } else if let Some(end) = log_end(copy).filter(|_| copy.health.is_stranded()) {
                best_stranded.entry(copy.shard).and_modify(|best| *best = end.max(*best)).or_insert(end);
            }
        }
        let heard_sound =
            if report.disk_failure().is_some() { self.last_heard_sound(node) } else { now.moment };
        let sighting = Sighting {
            report,
            extras: Extras::default(),
            clock_offset_ms,
            version_sent,
            stranded_since,
            best_stranded,
            heard: now.moment,
            heard_sound,
            connected: true,
            connected_at,
            unlinked: Vec::new(),
            round_trips: old.map(|old| old.round_trips.clone()).unwrap_or_default(),
        };
        self.sightings.entry(node).insert_entry(sighting).into_mut()
    }

    pub fn holds_version(&mut self, node: NodeId, version: u64) {
        if let Some(sighting) = self.sightings.get_mut(&node) {
            sighting.report.version = version;
        }
    }

    pub fn hear_unlinked(&mut self, relay: NodeId, mut hops: Vec<NodeId>) {
        hops.sort_unstable();
        self.sightings.entry(relay).and_modify(|sighting| sighting.unlinked = hops);
    }

    pub fn hear_round_trips(&mut self, relay: NodeId, round_trips: RoundTrips) {
        self.sightings.entry(relay).and_modify(|sighting| sighting.round_trips = round_trips);
    }

    /// The round trip to each site from most of the others, or `Duration::MAX` if they find it silent. No one site's word decides.
    pub fn round_trips(&self, roster: &Roster) -> BTreeMap<SiteId, Duration> {
        let mut said = BTreeMap::<SiteId, BTreeMap<_, Vec<_>>>::new();
        for relay in self.up().filter(|&node| roster.duty(node).is_some()) {
            for (&site, round_trip) in &self.sightings[&relay].round_trips {
                said.entry(site)
                    .or_default()
                    .entry(roster.site(relay))
                    .or_default()
                    .push(round_trip.unwrap_or(Duration::MAX));
            }
        }
        said.retain(|_, witnesses| witnesses.len() >= WITNESS_SITES_MIN);
        let judged = said.into_iter().filter_map(|(site, witnesses)| {
            Some((site, lower_median(witnesses.into_values().filter_map(lower_median).collect())?))
        });
        judged.collect()
    }

    pub fn lacks_link(&self, relay: NodeId, hop: NodeId) -> bool {
        self.sightings.get(&relay).is_some_and(|sighting| sighting.unlinked.binary_search(&hop).is_ok())
    }

    /// For how long a node that is up has been reporting to this leader without a break.
    pub fn up_for(&self, node: NodeId) -> Duration {
        let sighting = self.sightings.get(&node).filter(|_| self.is_up(node));
        sighting.map_or(Duration::ZERO, |sighting| self.now - sighting.connected_at)
    }

    pub fn disconnect(&mut self, node: NodeId) {
        if let Some(sighting) = self.sightings.get_mut(&node) {
            sighting.connected = false;
        }
    }

    /// Forgets what silent nodes last said of `shards`.
    pub fn forget_silent_copies(&mut self, shards: &[ShardId]) {
        let up: BTreeSet<_> = self.up().collect();
        for (_, sighting) in self.sightings.iter_mut().filter(|(node, _)| !up.contains(node)) {
            sighting.report.shards.retain(|copy| !shards.contains(&copy.shard));
        }
    }

    /// Brings every judgment up to `now`.
    pub fn advance(&mut self, now: Moment, network: &Network) {
        let roster = &network.roster;
        let decay = (-(now - self.now).as_secs_f64() / LOAD_MEMORY.as_secs_f64()).exp();
        self.loads.iter_mut().for_each(|load| *load *= decay);
        let is_new_period = now - self.load_period_began >= LOAD_PERIOD;
        if is_new_period {
            self.load_period_began = now;
        }
        for (least, &load) in self.least_loads.iter_mut().zip(&self.loads) {
            *least = if is_new_period { [least[1], load] } else { [least[0], least[1].min(load)] };
        }
        self.now = now;
        self.patience = patience(roster);
        self.sightings.retain(|node, _| roster.nodes.contains_key(node));
        self.listed_since = roster.nodes.keys().map(|&node| (node, self.listed_since(node))).collect();
        let lost = roster.nodes.iter().filter(|(_, record)| record.state == NodeState::Lost);
        self.lost_in =
            lost.map(|(node, _)| (*node, *self.lost_in.get(node).unwrap_or(&network.version))).collect();
        self.doubt(network);
    }

    /// When a third of the fleet falls silent, the fault is more likely the directory's own link than theirs.
    /// A node that has never started, and so has no onion key, has not fallen silent. A site that the others find silent too is left out.
    fn doubt(&mut self, Network { map, roster, .. }: &Network) {
        let round_trips = self.round_trips(roster);
        let is_gone = |site| round_trips.get(&site) == Some(&Duration::MAX);
        let expected = (roster.nodes.iter())
            .filter(|(node, _)| !roster.site(**node).is_some_and(is_gone))
            .filter(|(node, record)| record.state != NodeState::Lost && map.onion_keys.contains_key(node));
        let silent = expected.clone().filter(|(node, _)| self.fresh_report(**node).is_none()).count();
        self.suspects_itself = silent > (expected.count() / 3).max(SILENT_NODES_BELIEVED);
        if self.suspects_itself {
            self.trusted_since = self.now;
        }
    }

    pub fn now(&self) -> Moment {
        self.now
    }

    pub fn suspects_itself(&self) -> bool {
        self.suspects_itself
    }

    /// Whether every node that is running has had the time to report to this leader.
    pub fn has_listened(&self, roster: &Roster) -> bool {
        self.now - self.listening_since > self.patience
            || roster.nodes.iter().all(|(node, record)| {
                record.state == NodeState::Lost
                    || self.sightings.contains_key(node)
                    || self.shunned.contains(node)
            })
    }

    /// Whether most of the fleet has reported to this leader, or has had the time to.
    pub fn has_heard_most(&self, roster: &Roster) -> bool {
        self.now - self.listening_since > self.patience || self.sightings.len() > roster.nodes.len() / 2
    }

    /// Whether a node is so new that it may be running, though it has yet to report.
    pub fn expects_a_newcomer(&self) -> bool {
        let mut unheard = self.listed_since.iter().filter(|(node, _)| !self.sightings.contains_key(node));
        unheard.any(|(_, since)| self.now - *since < ENROLMENT_WAIT)
    }

    /// The last report, however old.
    pub fn last_sighting(&self, node: NodeId) -> Option<&Sighting> {
        self.sightings.get(&node)
    }

    /// The last report of a node that is up: it is reporting, and its disk works.
    pub fn report(&self, node: NodeId) -> Option<&NodeReport> {
        self.fresh_report(node).filter(|report| report.disk_failure().is_none())
    }

    /// The last report of a node that is reporting, whatever its disk does.
    pub fn fresh_report(&self, node: NodeId) -> Option<&NodeReport> {
        let sighting = self.sightings.get(&node)?;
        (sighting.connected && self.now - sighting.heard < self.patience).then_some(&sighting.report)
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.report(node).is_some()
    }

    pub fn up(&self) -> impl Iterator<Item = NodeId> {
        self.sightings.keys().copied().filter(|&node| self.is_up(node))
    }

    /// The nodes of `roster` that are reporting, and do not hold `version` yet.
    pub fn behind(&self, roster: &Roster, version: u64) -> Vec<NodeId> {
        let is_behind =
            |node: &NodeId| self.fresh_report(*node).is_some_and(|report| report.version < version);
        roster.nodes.keys().copied().filter(is_behind).collect()
    }

    /// The time from the first to the last of a node's latest run of reports that call its copy stranded.
    pub fn stranded_for(&self, node: NodeId, shard: ShardId) -> Option<Duration> {
        let sighting = self.sightings.get(&node).filter(|_| self.is_up(node))?;
        Some(sighting.heard - *sighting.stranded_since.get(&shard)?)
    }

    /// How far the log of a node that is up reaches.
    pub fn log(&self, node: NodeId, shard: ShardId) -> Option<LogEnd> {
        log_end(self.copy(node, shard)?)
    }

    /// Whether a stranded copy has lost some of its log since this leader heard of it.
    pub fn has_shrunk(&self, node: NodeId, shard: ShardId) -> bool {
        self.log(node, shard)
            < self.sightings.get(&node).and_then(|seen| seen.best_stranded.get(&shard).copied())
    }

    /// Whether a lost node has spoken since it was declared so. A report alone may be a dead node's last, delayed.
    pub fn has_returned(&self, node: NodeId) -> bool {
        self.report(node)
            .zip(self.lost_in.get(&node))
            .is_some_and(|(report, &lost_in)| report.version >= lost_in)
    }

    pub fn connected(&mut self) -> impl Iterator<Item = (NodeId, &mut Sighting)> {
        self.sightings
            .iter_mut()
            .filter(|(_, sighting)| sighting.connected)
            .map(|(&node, sighting)| (node, sighting))
    }

    /// The time since a node last reported with a disk that worked.
    pub fn silence(&self, node: NodeId) -> Duration {
        self.now - self.last_heard_sound(node)
    }

    fn last_heard_sound(&self, node: NodeId) -> Moment {
        self.sightings.get(&node).map_or(self.listed_since(node), |sighting| sighting.heard_sound)
    }

    fn listed_since(&self, node: NodeId) -> Moment {
        self.listed_since.get(&node).copied().unwrap_or(self.now)
    }

    /// The part of a node's silence that can be blamed on the node.
    pub fn absence(&self, node: NodeId) -> Duration {
        if self.is_up(node) { Duration::ZERO } else { self.silence(node).min(self.now - self.trusted_since) }
    }

    pub fn load(&self, shard: ShardId) -> f64 {
        self.loads[shard.0 as usize]
    }

    /// The part of the shard's load that is too new to be lasting.
    pub fn surge(&self, shard: ShardId) -> f64 {
        let [before, lately] = self.least_loads[shard.0 as usize];
        self.load(shard) - before.min(lately)
    }

    /// The median of the clocks, less the leader's.
    pub fn median_clock_offset_ms(&self) -> i64 {
        let mut offsets: Vec<_> = self.sightings.values().map(|sighting| sighting.clock_offset_ms).collect();
        offsets.sort_unstable();
        offsets.get(offsets.len() / 2).copied().unwrap_or(0)
    }

    /// The time by that median, unless it is about what a node has just `reported`.
    pub fn time_unless_near(&self, now: Now, reported: WallTime) -> Option<WallTime> {
        const NEAR_MS: u64 = 250;
        let time = now.wall.0.saturating_add_signed(self.median_clock_offset_ms());
        (time.abs_diff(reported.0) > NEAR_MS).then_some(WallTime(time))
    }

    /// What a node that is up says of its copy.
    pub fn copy(&self, node: NodeId, shard: ShardId) -> Option<&ShardReport> {
        find_copy(self.report(node)?, shard)
    }

    /// The same, unless nothing can be read of it. Such a log is as good as none.
    pub fn readable_copy(&self, node: NodeId, shard: ShardId) -> Option<&ShardReport> {
        self.copy(node, shard).filter(|copy| !copy.health.is_unreadable())
    }

    /// What a node says of its copy, unless its disk says worse.
    pub fn health(&self, node: NodeId, shard: ShardId) -> Option<CopyHealth> {
        match self.fresh_report(node)?.disk_failure() {
            Some(reason) => Some(CopyHealth::Failing(reason.to_owned())),
            None => self.copy(node, shard).map(|copy| copy.health.clone()),
        }
    }

    /// Whether a node cannot open onions that are made with the map. One that is only changing keys has both, and is ready.
    pub fn lacks_published_key(&self, node: NodeId, network: &Network) -> bool {
        let (report, published) = (self.report(node), network.map.onion_key(node));
        published.is_some() && report.is_some_and(|report| !report.ready && report.onion_key != published)
    }

    /// What a node last said of its copy, however long ago.
    pub fn last_copy(&self, node: NodeId, shard: ShardId) -> Option<&ShardReport> {
        find_copy(&self.sightings.get(&node)?.report, shard)
    }

    /// Sums up what the members of one shard say.
    pub fn view<'a>(&'a self, shard: ShardId, plan: &ShardPlan) -> ShardView<'a> {
        let mut view = ShardView { config: None, leader: None, bytes: 0 };
        let mut term = None;
        let copies = plan.members().filter_map(|node| Some((node, self.last_copy(node, shard)?)));
        // A few disks in a history that the map does not know are from a future that a restore gave up.
        let is_known = |history| {
            let sharing = copies.clone().filter(|(_, copy)| copy.history == history);
            history <= plan.history || sharing.count() > plan.holders.len() / 2
        };
        for (node, copy) in copies.clone().filter(|(_, copy)| is_known(copy.history)) {
            view.bytes = view.bytes.max(copy.bytes);
            let newest = view.config.map_or((plan.history, plan.config_index), |config| {
                (config.history, config.config_index + 1)
            });
            if (copy.history, copy.config_index) >= newest && !copy.voters.is_empty() {
                view.config = Some(copy);
            }
            if copy.leads_in_term > term && copy.history >= plan.history && self.is_up(node) {
                (term, view.leader) = (copy.leads_in_term, Some(node));
            }
        }
        view
    }

    /// A shard's history and last committed index, if it has a leader and every voter says that it is current.
    pub fn committed(&self, shard: ShardId, plan: &ShardPlan) -> Option<(u64, u64)> {
        let view = self.view(shard, plan);
        let mut voters = view.config.filter(|_| view.leader.is_some())?.voters.iter();
        voters.try_fold((0, 0), |furthest, &voter| {
            let copy =
                self.copy(voter, shard).filter(|_| self.health(voter, shard) == Some(CopyHealth::Current))?;
            Some(furthest.max((copy.history, copy.synced)))
        })
    }
}

/// One shard, as its members report it.
pub(crate) struct ShardView<'a> {
    /// A report of the newest configuration, if any is as new as the roster's.
    pub config: Option<&'a ShardReport>,
    pub leader: Option<NodeId>,
    pub bytes: u64,
}

pub(crate) fn lower_median(mut all: Vec<Duration>) -> Option<Duration> {
    all.sort_unstable();
    all.get(all.len().checked_sub(1)? / 2).copied()
}

fn log_end(copy: &ShardReport) -> Option<LogEnd> {
    Some((copy.last_usable?, copy.history))
}

fn find_copy(report: &NodeReport, shard: ShardId) -> Option<&ShardReport> {
    report.shards.binary_search_by_key(&shard, |copy| copy.shard).ok().map(|index| &report.shards[index])
}

/// How long a connected node may be quiet and still count as up.
fn patience(roster: &Roster) -> Duration {
    report_interval(&roster.policy) * 2 + Duration::from_secs(1)
}
