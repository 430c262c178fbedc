//! The dial race: whom to dial next, and how soon.
//!
//! A lap is the worker's own guards, then a few other relays, then the invite's name. Any relay brings the map, but one
//! that is not a guard stands by while the guards get one more lap, now that the worker's link is known to work.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use swarmpost_base::{Moment, PublicKey};
use swarmpost_map::{Duty, Relay};
use swarmpost_wire::link::{Hello, LinkId, Target};

use crate::Output;
use crate::link::Link;
use crate::links::World;

const STRANGERS_PER_LAP: usize = 6;
const DIALS_AT_ONCE: usize = 4;
/// A handshake that is being answered is left alone for this long. On a slow link, another would only get in its way.
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(8);
/// The budget for dialling in vain, at up to 10 kB a dial: after this many, each gap is a third longer than the last.
const QUICK_DIALS: u32 = 3;
const GAP_GROWTH: f64 = 1.35;
/// The longest gap, and the quiet that makes up for one vain dial.
pub(crate) const DIAL_GAP_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Race {
    pub dials: Vec<Link>,
    /// A link that is up, and has not yet won.
    pub standby: Option<Link>,
    lap: VecDeque<Target>,
    /// No stranger is dialled twice before all have been.
    tried: BTreeSet<PublicKey>,
}

impl Race {
    /// Dials the next in the lap, if anybody is left. `in_use` has the link that is in doubt, and comes last.
    pub(crate) fn dial_next(
        &mut self,
        world: &mut World,
        hello: Hello,
        twice: bool,
        in_use: Option<PublicKey>,
    ) {
        self.lap.retain(|target| key_of(target).is_none_or(|key| !world.is_held(key)));
        if self.lap.is_empty() && self.standby.is_none() {
            self.start_guards_lap(world, hello.duty, in_use);
            self.add_strangers(world, hello.duty, in_use);
        }
        let Some(target) = self.lap.pop_front() else { return };
        self.tried.extend(key_of(&target));
        if self.dials.len() >= DIALS_AT_ONCE {
            world.close(self.dials.remove(0));
        }
        world.memory.links_made += 1;
        let link = LinkId(world.memory.links_made);
        self.dials.push(Link::new(link, key_of(&target), world.now));
        world.out.push(Output::Dial { link, target, hello, twice });
    }

    pub(crate) fn start_guards_lap(&mut self, world: &World, duty: Duty, in_use: Option<PublicKey>) {
        let mut guards: Vec<_> =
            world.guards(duty).filter(|relay| !world.is_held(relay.contact.key)).collect();
        guards.sort_by_key(|relay| Some(relay.contact.key) == in_use);
        let target =
            |relay: &Relay| Target::Relay { key: relay.contact.key, addresses: relay.addresses().collect() };
        self.lap = guards.into_iter().map(target).collect();
    }

    /// Guards of this duty come before those that can give only the map, and the invite may be newer than the map.
    fn add_strangers(&mut self, world: &mut World, duty: Duty, in_use: Option<PublicKey>) {
        let invite = &world.map_cache.invite;
        let invited = invite.relays.iter().map(|relay| (relay.duty, relay.contact, &relay.more_addresses));
        let mapped = world.map_cache.map().into_iter().flat_map(|map| map.relays.values());
        let mut mapped: Vec<_> =
            mapped.map(|relay| (Some(relay.duty), relay.contact, &relay.more_addresses)).collect();
        let mut invited: Vec<_> =
            invited.filter(|relay| !mapped.iter().any(|known| known.1 == relay.1)).collect();
        let own: Vec<_> = world.guards(duty).map(|relay| relay.contact).collect();
        for pool in [&mut mapped, &mut invited] {
            pool.retain(|&(its_duty, contact, _)| {
                let is_free =
                    !own.contains(&contact) && Some(contact.key) != in_use && !world.is_held(contact.key);
                let is_map_wanted = its_duty != Some(Duty::Middle) && !world.memory.is_any_relay_answering;
                is_free && (its_duty == Some(duty) || is_map_wanted)
            });
            if pool.iter().all(|(_, contact, _)| self.tried.contains(&contact.key)) {
                pool.iter().for_each(|(_, contact, _)| _ = self.tried.remove(&contact.key));
            }
            pool.retain(|(_, contact, _)| !self.tried.contains(&contact.key));
            pool.shuffle(world.random);
            pool.sort_by_key(|(its_duty, ..)| *its_duty != Some(duty));
        }
        for (_, contact, more) in invited.into_iter().chain(mapped.into_iter().take(STRANGERS_PER_LAP)) {
            let addresses = [contact.address].into_iter().chain(more.iter().copied()).collect();
            self.lap.push_back(Target::Relay { key: contact.key, addresses });
        }
        let name =
            world.map_cache.map().and_then(|map| map.about.dns_name.as_ref()).or(invite.dns_name.as_ref());
        self.lap.extend(name.filter(|_| !world.memory.is_any_relay_answering).cloned().map(Target::Name));
    }

    /// Whether the guards have all been dialled since the standby came up.
    pub(crate) fn is_lap_over(&self) -> bool {
        self.lap.is_empty()
    }

    /// Until when a handshake in progress holds the next dial back.
    pub(crate) fn busy_until(&self) -> Moment {
        let answered = self.dials.iter().filter(|dial| dial.received_bytes.is_some_and(|bytes| bytes > 0));
        answered.map(|dial| dial.heard_at + HANDSHAKE_PATIENCE).max().unwrap_or_default()
    }

    pub(crate) fn end(self, world: &mut World) {
        self.dials.into_iter().chain(self.standby).for_each(|link| world.close(link));
    }
}

fn key_of(target: &Target) -> Option<PublicKey> {
    match target {
        Target::Relay { key, .. } => Some(*key),
        Target::Name(_) => None,
    }
}

/// One duty's budget for dialling. It outlasts races, so that a link which keeps dropping out does not start afresh each time.
#[derive(Default)]
pub(crate) struct Pace {
    pub vain_dials: u32,
    pub last_at: Moment,
    pub next_at: Moment,
}

impl Pace {
    /// `handshake` is what one should take. Returns the gap before the next.
    pub(crate) fn note_dial(&mut self, world: &mut World, handshake: Duration) -> Duration {
        let quiet = world.now.max(self.next_at) - self.next_at;
        self.vain_dials = self.vain_dials.saturating_sub(quiet.div_duration_f64(DIAL_GAP_MAX) as u32);
        let gap = handshake.mul_f64(GAP_GROWTH.powi(self.vain_dials.saturating_sub(QUICK_DIALS) as i32));
        self.vain_dials += u32::from(gap < DIAL_GAP_MAX);
        let gap = gap.min(DIAL_GAP_MAX).mul_f64(world.random.random_range(0.85..1.0));
        (self.last_at, self.next_at) = (world.now, world.now + gap);
        gap
    }

    /// Lets the next dial follow the last by at most `gap`.
    pub(crate) fn hurry(&mut self, gap: Duration) {
        self.next_at = self.next_at.min(self.last_at + gap);
    }
}
