//! Getting and keeping one working link to a guard.
//!
//! While there is none, or it is in doubt, dials are raced at growing intervals and the first to connect wins. A relay
//! that is not a guard is a *scout*: it brings the map, and shows that the worker's own link works. It becomes a guard
//! only if none of the guards answers even then.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use swarmpost_base::{Moment, NodeId, PublicKey, Random};
use swarmpost_map::Contact;
use swarmpost_wire::link::{LinkId, Notice};

use crate::Output;
use crate::guards::Guards;
use crate::link::{Link, Owed};
use crate::map_cache::MapCache;
use swarmpost_mail::{Result, Tx};

const HANDSHAKE: &str = "handshake";
const USED_TCP: &str = "used tcp";
const HANDSHAKE_GUESS: Duration = Duration::from_millis(1500);
const FAILOVER_SLACK: Duration = Duration::from_millis(300);
const STAGGER_MAX: Duration = Duration::from_secs(8);
/// Dials that follow one another closely, before the intervals grow.
const EARLY_DIALS: u32 = 10;
/// With the early ones, this comes to about 90 attempts in the first hour without a link.
const DIAL_INTERVAL_MAX: Duration = Duration::from_secs(60);
const DIALS_AT_ONCE: usize = 5;
/// A link that lasts this long ends the back-off.
const PROVEN_AFTER: Duration = Duration::from_secs(3);
/// How long a scout may be silent while its map is awaited, beyond four round trips.
const SCOUT_SILENCE_MAX: Duration = Duration::from_secs(5);
const SCOUT_GRACE: Duration = Duration::from_secs(2);
const HOLD_MAX: Duration = Duration::from_secs(300);
/// One guard alone may only be behind with the map.
const BAD_PASSES_TO_BELIEVE: u32 = 2;

/// What dialling needs from the rest of the engine.
pub(crate) struct World<'a> {
    pub now: Moment,
    pub map_cache: &'a MapCache,
    pub random: &'a mut Random,
    pub out: &'a mut Vec<Output>,
}

pub(crate) struct Links {
    pub guards: Guards,
    pub active: Option<Link>,
    dials: Vec<Link>,
    /// With the moment until which the guards may still win.
    scout: Option<(Link, Moment)>,
    race: Option<Race>,
    /// Relays that have asked to be left alone.
    held: BTreeMap<PublicKey, Moment>,
    online: bool,
    links_made: u64,
    handshake: Duration,
    handshake_saved: Duration,
    /// Whether the last link that worked was TCP, as the store has it.
    pub used_tcp: bool,
    /// Links in a row that were given up without having answered anything.
    fruitless: u32,
    bad_passes: u32,
}

struct Race {
    started_at: Moment,
    dials: u32,
    last_at: Moment,
    next_at: Moment,
    /// Which guard is dialled next.
    turn: usize,
    /// Relays that have been dialled as scouts. None is dialled twice before all have been.
    scouted: BTreeSet<PublicKey>,
}

impl Links {
    pub(crate) fn load(tx: &Tx) -> Result<Self> {
        let handshake = tx.setting(HANDSHAKE).unwrap_or_default().unwrap_or(HANDSHAKE_GUESS);
        Ok(Self {
            guards: Guards::load(tx)?,
            active: None,
            dials: Vec::new(),
            scout: None,
            race: None,
            held: BTreeMap::new(),
            online: false,
            links_made: 0,
            handshake,
            handshake_saved: handshake,
            used_tcp: tx.setting(USED_TCP).unwrap_or_default().unwrap_or_default(),
            fruitless: 0,
            bad_passes: 0,
        })
    }

    pub(crate) fn save(&mut self, tx: &Tx) -> Result<()> {
        if self.handshake.abs_diff(self.handshake_saved) > Duration::from_millis(250) {
            self.handshake_saved = self.handshake;
            tx.set_setting(HANDSHAKE, &self.handshake)?;
        }
        if self.active.as_ref().is_some_and(|link| link.spoke && link.tcp != self.used_tcp) {
            self.used_tcp = !self.used_tcp;
            tx.set_setting(USED_TCP, &self.used_tcp)?;
        }
        self.guards.save(tx)
    }

    pub(crate) fn is_turned_away(&self) -> bool {
        self.bad_passes >= BAD_PASSES_TO_BELIEVE
    }

    pub(crate) fn set_online(&mut self, online: bool, out: &mut Vec<Output>) {
        self.online = online;
        if !online {
            self.start_over(out);
        }
    }

    /// Closes everything, and forgets the back-off.
    pub(crate) fn start_over(&mut self, out: &mut Vec<Output>) {
        self.close_contenders(out);
        close(self.active.take(), out);
        (self.race, self.bad_passes) = (None, 0);
    }

    /// Cuts a long back-off short, because a person is waiting.
    pub(crate) fn hurry(&mut self) {
        if let Some(race) = &mut self.race {
            race.next_at = race.next_at.min(race.last_at + STAGGER_MAX);
        }
    }

    pub(crate) fn note_answer(&mut self) {
        self.fruitless = 0;
    }

    /// The active link or the scout, if `id` is one of them.
    pub(crate) fn open_link(&mut self, id: LinkId) -> Option<&mut Link> {
        self.active.iter_mut().chain(self.scout.iter_mut().map(|(link, _)| link)).find(|link| link.id == id)
    }

    pub(crate) fn on_up(&mut self, world: &mut World, id: LinkId, rtt: Duration) {
        let Some(place) = self.dials.iter().position(|link| link.id == id) else { return };
        let mut link = self.dials.remove(place);
        (link.up_at, link.heard_at) = (world.now, world.now);
        link.note_rtt(rtt);
        // A handshake that sat through an outage says little about the next one.
        self.handshake = (world.now - link.dialled_at).min(3 * rtt + Duration::from_millis(100));
        if self.is_guard(world.map_cache, &link) {
            self.adopt(world, link);
        } else if self.scout.is_some() {
            close(Some(link), world.out);
        } else {
            self.scout = Some((link, world.now));
            self.challenge_scout(world, usize::MAX);
        }
    }

    pub(crate) fn on_notice(&mut self, world: &mut World, id: LinkId, notice: &Notice) {
        let Some(link) = self.open_link(id) else { return };
        link.note_word(world.now);
        match *notice {
            Notice::Welcome { map_version } => (link.welcome, self.bad_passes) = (Some(map_version), 0),
            Notice::GoAway { retry_after_ms } => {
                link.leaving = true;
                let (key, wait) = (link.contact.key, Duration::from_millis(retry_after_ms.into()));
                self.held.insert(key, world.now + wait.min(HOLD_MAX));
            }
            Notice::BadPass => {
                self.bad_passes += 1;
                self.on_closed(world, id);
            }
            Notice::Map(_) => {}
        }
    }

    pub(crate) fn on_new_map(&mut self, world: &mut World) {
        let Some(map) = world.map_cache.map() else { return };
        let before = self.guards.nodes().to_vec();
        self.guards.refresh(map, world.random);
        match self.scout.take() {
            Some((link, _)) if self.is_guard(world.map_cache, &link) => self.adopt(world, link),
            scout => self.scout = scout,
        }
        if self.scout.is_some() && self.guards.nodes() != before {
            self.challenge_scout(world, 1);
        }
    }

    pub(crate) fn on_closed(&mut self, world: &mut World, id: LinkId) {
        world.out.push(Output::Close { link: id });
        let known = self.open_link(id).is_some() || self.dials.iter().any(|link| link.id == id);
        self.dials.retain(|link| link.id != id);
        self.scout.take_if(|(link, _)| link.id == id);
        if self.active.take_if(|link| link.id == id).is_some() && self.race.is_none() {
            // Everyone on a guard that stops comes here at once, and is spread out a little.
            self.race = Some(Race::new(
                world.now + world.random.random_range(Duration::ZERO..Duration::from_millis(50)),
                1,
            ));
        } else if let Some(race) = self.race.as_mut().filter(|race| known && race.dials < EARLY_DIALS) {
            race.next_at = race.next_at.min(race.last_at + Duration::from_millis(25 << race.dials));
        }
    }

    /// Starts, feeds or ends the race.
    pub(crate) fn advance(&mut self, world: &mut World, owed: Owed) {
        if !self.online {
            return;
        }
        let doublings = self.doublings();
        self.active.iter_mut().for_each(|link| link.judge(world.now, owed, doublings));
        if let Some(link) = &self.active
            && self.suspect_at(owed).is_none_or(|at| at > world.now)
        {
            if link.spoke && world.now - link.up_at >= PROVEN_AFTER {
                self.race = None;
            }
            return self.close_contenders(world.out);
        }
        if self.scout.is_some() {
            return self.judge_scout(world, owed);
        }
        let race = self.race.get_or_insert(Race::new(world.now, self.active.is_some().into()));
        if race.next_at <= world.now {
            self.dial_next(world);
        }
    }

    pub(crate) fn next_timer(&self, now: Moment, owed: Owed) -> Option<Moment> {
        let suspect_at = self.suspect_at(owed);
        match (&self.active, &self.scout, &self.race) {
            (Some(link), _, race) if suspect_at.is_none_or(|at| at > now) => {
                let proven_at = race.as_ref().map(|_| link.up_at + PROVEN_AFTER).filter(|&at| at > now);
                suspect_at.into_iter().chain(proven_at).min()
            }
            (_, Some((link, grace)), _) => Some(if *grace > now { *grace } else { scout_silent_at(link) }),
            // A request made since the last look can put the link in doubt at once.
            (Some(_), _, None) => Some(now),
            (_, _, race) => race.as_ref().map(|race| race.next_at),
        }
    }

    fn suspect_at(&self, owed: Owed) -> Option<Moment> {
        self.active.as_ref()?.suspect_at(owed, self.doublings())
    }

    fn doublings(&self) -> u32 {
        self.fruitless.saturating_sub(1)
    }

    fn dial_next(&mut self, world: &mut World) {
        let stagger = (2 * self.handshake + Duration::from_secs(1)).min(STAGGER_MAX);
        // A link that was working a moment ago says better what a handshake should take.
        let failover =
            self.active.as_ref().map(|link| (link.least_rtt * 3 / 2 + FAILOVER_SLACK).min(stagger));
        let guards = self.guard_contacts(world);
        let Some(race) = &mut self.race else { return };
        let number = race.dials;
        let early = number < EARLY_DIALS;
        let interval = if early {
            failover.filter(|_| number == 0).unwrap_or(stagger)
        } else {
            ((world.now - race.started_at) / 3).clamp(stagger, DIAL_INTERVAL_MAX)
        };
        race.next_at = world.now + interval.mul_f64(world.random.random_range(0.85..1.0));
        (race.dials, race.last_at) = (number + 1, world.now);

        let first_round = (number as usize) < guards.len().max(2);
        let scouting =
            guards.is_empty() || !first_round && if early { number % 4 != 2 } else { number % 3 == 0 };
        let guard = (!guards.is_empty()).then(|| guards[race.turn % guards.len()]);
        race.turn += usize::from(!scouting);
        if let Some(contact) = scouting.then(|| self.choose_scout(world, &guards)).flatten().or(guard) {
            self.dial(world, contact, first_round);
        }
    }

    /// Half of the scouts come from the invite, which may be newer than the map.
    fn choose_scout(&mut self, world: &mut World, guards: &[Contact]) -> Option<Contact> {
        // Only a relay that the guard cannot reach, and the worker can, shows that the guard is to blame. Any other
        // may be the last live middle, which a new guard would use up.
        let may_succeed = |link: &Link, contact: &Contact| match link.is_stranded {
            true => node_of(world.map_cache, contact).is_some_and(|node| link.lost_middles.contains(&node)),
            false => link.contact != *contact,
        };
        let free = |contact: &Contact| {
            !guards.contains(contact)
                && self.active.as_ref().is_none_or(|link| may_succeed(link, contact))
                && self.held.get(&contact.key).is_none_or(|&until| until <= world.now)
                && self.dials.iter().all(|link| link.contact != *contact)
        };
        let mapped: Vec<_> = world
            .map_cache
            .map()
            .iter()
            .flat_map(|map| map.relays.values())
            .map(|relay| relay.contact)
            .collect();
        let invited = &world.map_cache.invite.relays.iter().map(|relay| relay.contact).collect();
        let mut pools = [&mapped, invited];
        pools.rotate_left(usize::from(world.random.random_bool(0.5)));
        let scouted = &mut self.race.as_mut()?.scouted;
        if mapped
            .iter()
            .chain(invited)
            .filter(|contact| free(contact))
            .all(|contact| scouted.contains(&contact.key))
        {
            scouted.clear();
        }
        let is_fresh = |contact: &Contact| free(contact) && !scouted.contains(&contact.key);
        let fresh =
            pools.into_iter().find_map(|pool| pool.iter().copied().filter(is_fresh).choose(world.random));
        scouted.extend(fresh.map(|contact| contact.key));
        let is_desperate = guards.is_empty() && self.active.is_none();
        fresh.or_else(|| invited.iter().copied().filter(|_| is_desperate).choose(world.random))
    }

    fn dial(&mut self, world: &mut World, contact: Contact, persist: bool) {
        if self.dials.len() >= DIALS_AT_ONCE {
            close(Some(self.dials.remove(0)), world.out);
        }
        self.links_made += 1;
        let link = LinkId(self.links_made);
        self.dials.push(Link::new(link, contact, world.now));
        world.out.push(Output::Dial { link, guard: contact, hello: world.map_cache.hello(), persist });
    }

    /// The worker's link works, so up to `count` guards get a fair chance to answer before the scout replaces one.
    fn challenge_scout(&mut self, world: &mut World, count: usize) {
        close(self.dials.drain(..), world.out);
        for contact in self.guard_contacts(world).into_iter().take(count) {
            self.dial(world, contact, false);
        }
        if let Some((link, grace)) = &mut self.scout {
            *grace = world.now + 8 * link.rtt + SCOUT_GRACE;
        }
    }

    fn judge_scout(&mut self, world: &mut World, owed: Owed) {
        let Some((link, grace)) = self.scout.take() else { return };
        let current = link.welcome.is_some_and(|version| version <= world.map_cache.verified.version());
        let usable = current && !link.leaving && node_of(world.map_cache, &link.contact).is_some();
        if usable && world.now >= grace {
            self.adopt(world, link);
        } else if world.now >= grace && world.now >= scout_silent_at(&link) {
            close(Some(link), world.out);
            self.advance(world, owed);
        } else {
            self.scout = Some((link, grace));
        }
    }

    fn adopt(&mut self, world: &mut World, link: Link) {
        if let Some((node, map)) = node_of(world.map_cache, &link.contact).zip(world.map_cache.map()) {
            // A stranded guard is the one to go. If it was sound after all, and the scout the last live middle, it can stand in.
            let stranded = self.active.as_ref().filter(|link| link.is_stranded);
            self.guards.promote(node, stranded.and_then(|link| node_of(world.map_cache, &link.contact)), map);
        }
        if let Some(race) = &mut self.race {
            race.turn = 1;
        }
        self.close_contenders(world.out);
        self.fruitless += u32::from(self.active.is_some());
        close(self.active.replace(link), world.out);
    }

    fn close_contenders(&mut self, out: &mut Vec<Output>) {
        close(self.dials.drain(..).chain(self.scout.take().map(|(link, _)| link)), out);
    }

    fn is_guard(&self, map_cache: &MapCache, link: &Link) -> bool {
        node_of(map_cache, &link.contact).is_some_and(|node| self.guards.nodes().contains(&node))
    }

    fn guard_contacts(&mut self, world: &World) -> Vec<Contact> {
        self.held.retain(|_, until| *until > world.now);
        let relays = self.guards.nodes().iter().filter_map(|node| world.map_cache.map()?.relays.get(node));
        // A guard that is cut off from the network would answer a dial, and so keep any other from taking over.
        let stranded = self.active.as_ref().filter(|link| link.is_stranded).map(|link| link.contact);
        let is_free = |contact: &Contact| !self.held.contains_key(&contact.key) && Some(*contact) != stranded;
        relays.map(|relay| relay.contact).filter(is_free).collect()
    }
}

impl Race {
    fn new(at: Moment, turn: usize) -> Self {
        Self { started_at: at, dials: 0, last_at: at, next_at: at, turn, scouted: BTreeSet::new() }
    }
}

/// A relay's number, if the map lists it.
pub(crate) fn node_of(map_cache: &MapCache, contact: &Contact) -> Option<NodeId> {
    map_cache.map()?.relays.iter().find(|(_, relay)| relay.contact.key == contact.key).map(|(&node, _)| node)
}

fn scout_silent_at(link: &Link) -> Moment {
    link.up_at.max(link.busy_at) + 4 * link.rtt + SCOUT_SILENCE_MAX
}

fn close(links: impl IntoIterator<Item = Link>, out: &mut Vec<Output>) {
    out.extend(links.into_iter().map(|link| Output::Close { link: link.id }));
}
