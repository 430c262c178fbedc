//! What the two duties share: the worker's guards, what it remembers of them and of its link, and the budget.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{Moment, NodeId, PublicKey, Random};
use swarmpost_mail::{Error, Result, Setting, Tx};
use swarmpost_map::{Duty, Relay};
use swarmpost_wire::link::{LinkId, Target};

use crate::Output;
use crate::budget::{Budget, DIAL_BYTES};
use crate::guards::Guards;
use crate::link::Link;
use crate::map_cache::MapCache;
use crate::timing::{COPIES_FROM, MEMORY, ROUND_TRIP_GUESS};

const GUARDS: Setting<Vec<NodeId>> = Setting::new("guards");
const ROUND_TRIP: Setting<Duration> = Setting::new("round trip");
const USED_TCP: Setting<bool> = Setting::new("used tcp");

/// `None` for whoever answers at the invite's name.
pub(crate) type RelayKey = Option<PublicKey>;

pub(crate) fn key_of(target: &Target) -> RelayKey {
    match target {
        Target::Relay { key, .. } => Some(*key),
        Target::Name(_) => None,
    }
}

/// The relay, if the map lists it.
pub(crate) fn relay_of(map_cache: &MapCache, key: RelayKey) -> Option<(NodeId, &Relay)> {
    let relays = &map_cache.map()?.relays;
    relays.iter().find(|(_, relay)| Some(relay.contact.key) == key).map(|(&node, relay)| (node, relay))
}

pub(crate) struct Memory {
    pub guards: Guards,
    /// Relays that have asked to be left alone for a while.
    held: BTreeMap<RelayKey, Moment>,
    /// Those that only seemed to be of no use.
    passed_over: BTreeMap<RelayKey, Moment>,
    /// Those that are hampered, and have an idle link on which to say when that ends.
    pub parked: BTreeSet<RelayKey>,
    links_made: u64,
    /// The last dial for a duty that lacked a link, other than a follower's. With an empty budget the duties take turns.
    pub last_dial: Option<(Moment, Duty)>,
    /// That of the last handshake, perhaps in an earlier process.
    pub rtt: Duration,
    /// Whether the last link that worked was TCP, likewise.
    pub used_tcp: bool,
    /// When a link last came back after a silence that was not its guard's fault.
    pub outage_ended_at: Option<Moment>,
    /// When a relay last showed that it has no newer map.
    pub map_checked_at: Option<Moment>,
    pub is_low_data: bool,
}

/// What a slot needs from the rest of the engine.
pub(crate) struct Context<'a> {
    pub now: Moment,
    pub map_cache: &'a MapCache,
    pub memory: &'a mut Memory,
    pub budget: &'a mut Budget,
    pub random: &'a mut Random,
    pub out: &'a mut Vec<Output>,
}

impl Context<'_> {
    pub(crate) fn guards(&self, duty: Duty) -> impl Iterator<Item = &Relay> {
        let map = self.map_cache.map().into_iter();
        map.flat_map(move |map| self.memory.guards.of(duty, map).map(|node| &map.relays[&node]))
    }

    /// Those that may be dialled now, best first.
    pub(crate) fn free_guards(&self, duty: Duty) -> impl Iterator<Item = Target> {
        let free = self.guards(duty).filter(|relay| !self.is_held(Some(relay.contact.key)));
        free.map(|relay| Target::Relay { key: relay.contact.key, addresses: relay.addresses().collect() })
    }

    pub(crate) fn is_guard(&self, duty: Duty, key: RelayKey) -> bool {
        self.guards(duty).any(|relay| Some(relay.contact.key) == key)
    }

    pub(crate) fn has_duty(&self, duty: Duty, key: RelayKey) -> bool {
        relay_of(self.map_cache, key).is_some_and(|(_, relay)| relay.duty == duty)
    }

    pub(crate) fn is_held(&self, key: RelayKey) -> bool {
        let holds = [&self.memory.held, &self.memory.passed_over];
        self.memory.parked.contains(&key)
            || holds.iter().any(|holds| holds.get(&key).is_some_and(|&until| until > self.now))
    }

    /// When the next of them is free again.
    pub(crate) fn next_release(&self) -> Option<Moment> {
        let holds = self.memory.held.values().chain(self.memory.passed_over.values());
        holds.copied().filter(|&until| until > self.now).min()
    }

    /// Whether the worker's own link has dropped out lately, which makes that the likelier cause of a silence.
    pub(crate) fn is_flapping(&self) -> bool {
        self.memory.outage_ended_at.is_some_and(|at| self.now < at + MEMORY)
    }

    /// Lets those that were passed over be dialled again.
    pub(crate) fn pardon(&mut self) {
        self.memory.passed_over.clear();
    }

    pub(crate) fn forget_holds(&mut self) {
        self.memory.held.clear();
        self.pardon();
    }

    pub(crate) fn hold(&mut self, key: RelayKey, wait: Duration) {
        self.memory.held.retain(|_, until| *until > self.now);
        let until = self.memory.held.entry(key).or_default();
        *until = (*until).max(self.now + wait.min(MEMORY / 2));
    }

    /// Dials this relay last from now on, and not at all for `wait`, unless it has itself said when to come back.
    pub(crate) fn give_up(&mut self, key: RelayKey, wait: Duration) {
        let has_said = self.memory.held.get(&key).is_some_and(|&until| until > self.now);
        let wait = if has_said { Duration::ZERO } else { wait };
        self.memory.passed_over.retain(|_, until| *until > self.now);
        self.memory.passed_over.insert(key, self.now + wait);
        relay_of(self.map_cache, key).into_iter().for_each(|(node, _)| self.memory.guards.demote(node));
    }

    /// A stranger becomes a guard only if all the guards are silent, and not while one is merely passed over.
    pub(crate) fn promote(&mut self, duty: Duty, key: RelayKey) {
        let is_earned =
            self.is_guard(duty, key) || !self.guards(duty).any(|relay| self.is_held(Some(relay.contact.key)));
        if let Some(((node, _), map)) =
            relay_of(self.map_cache, key).zip(self.map_cache.map()).filter(|_| is_earned)
        {
            self.memory.guards.promote(node, map, self.random);
        }
    }

    /// A dial has cost nothing, or was worth what it cost.
    pub(crate) fn refund_dial(&mut self) {
        self.budget.earn(DIAL_BYTES);
        self.memory.last_dial = None;
    }

    pub(crate) fn new_link_id(&mut self) -> LinkId {
        self.memory.links_made += 1;
        LinkId(self.memory.links_made)
    }

    pub(crate) fn close(&mut self, link: Link) {
        self.out.push(Output::Close { link: link.id });
    }
}

impl Memory {
    /// None of it is worth an error, since all can be learned again.
    pub(crate) fn load(tx: &Tx) -> Result<Self> {
        let guards = match tx.setting(GUARDS) {
            Err(Error::Damaged(_)) => None,
            guards => guards?,
        };
        Ok(Self {
            guards: Guards(guards.unwrap_or_default()),
            held: BTreeMap::new(),
            passed_over: BTreeMap::new(),
            parked: BTreeSet::new(),
            links_made: 0,
            last_dial: None,
            rtt: tx.setting(ROUND_TRIP).unwrap_or_default().unwrap_or(ROUND_TRIP_GUESS),
            used_tcp: tx.setting(USED_TCP).unwrap_or_default().unwrap_or_default(),
            outage_ended_at: None,
            map_checked_at: None,
            is_low_data: false,
        })
    }

    /// Whether small packets that somebody waits for are sent twice.
    pub(crate) fn copies_pay(&self) -> bool {
        self.rtt >= COPIES_FROM && !self.is_low_data
    }

    /// The part that is stored, with the round trip in steps, so that it seldom changes.
    pub(crate) fn stored(&self) -> Stored {
        let rtt = Duration::from_millis((self.rtt.as_millis() as u64).next_multiple_of(125));
        Stored(self.guards.clone(), rtt, self.used_tcp)
    }
}

#[derive(PartialEq, Eq)]
pub(crate) struct Stored(Guards, Duration, bool);

impl Stored {
    pub(crate) fn save(&self, tx: &Tx) -> Result<()> {
        tx.set_setting(GUARDS, &self.0.0)?;
        tx.set_setting(ROUND_TRIP, &self.1)?;
        tx.set_setting(USED_TCP, &self.2)
    }
}
