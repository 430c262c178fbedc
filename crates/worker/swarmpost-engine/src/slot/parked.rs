//! Idle links to guards that have said that they are hampered.
//!
//! A knock cannot tell when that ends, and a dial costs too much to ask often. On an open link the guard says so itself.

use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_map::Duty;
use swarmpost_wire::link::{KEEP_ALIVE_GAP, LinkId};

use crate::context::Context;
use crate::detector;
use crate::link::Link;

/// Once so many strangers are hampered too, the fault is everywhere, and no more need see the worker's address.
const STRANGERS_MAX: u32 = 3;
const STRANGERS_HOLD: Duration = Duration::from_mins(30);

#[derive(Default)]
pub(crate) struct Parked {
    pub links: Vec<Link>,
    strangers: u32,
}

impl Parked {
    /// Its guard is neither knocked at nor dialled while it is here. A stranger's link is closed instead.
    pub(crate) fn add(&mut self, cx: &mut Context, duty: Duty, link: Link) {
        if !cx.is_guard(duty, link.key) {
            self.strangers += 1;
            let relays = cx.map_cache.map().into_iter().flat_map(|map| map.relays_with(duty));
            for key in relays.map(|(_, relay)| Some(relay.contact.key)) {
                if self.strangers.is_multiple_of(STRANGERS_MAX) && !cx.is_guard(duty, key) {
                    cx.give_up(key, STRANGERS_HOLD);
                }
            }
            cx.give_up(link.key, STRANGERS_HOLD);
            return cx.close(link);
        }
        self.take(cx, |old| old.key == link.key).into_iter().for_each(|old| cx.close(old));
        cx.memory.parked.insert(link.key);
        self.links.push(link);
    }

    pub(crate) fn take(&mut self, cx: &mut Context, is_wanted: impl Fn(&Link) -> bool) -> Option<Link> {
        let link = self.links.remove(self.links.iter().position(is_wanted)?);
        cx.memory.parked.remove(&link.key);
        Some(link)
    }

    /// Holds a NAT's mappings open, as TCP does by itself. Returns when to call again.
    pub(crate) fn keep_alive(&mut self, cx: &mut Context) -> Option<Moment> {
        let next = self.links.iter_mut().filter(|link| !link.tcp).map(|link| {
            if link.asked_at + KEEP_ALIVE_GAP <= cx.now {
                link.asked_at = cx.now;
                detector::probe(cx, link.id);
            }
            link.asked_at + KEEP_ALIVE_GAP
        });
        next.min()
    }

    pub(crate) fn forget(&mut self, cx: &mut Context, id: LinkId) {
        self.take(cx, |link| link.id == id);
    }

    pub(crate) fn close(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.strangers) > 0 {
            cx.pardon();
        }
        while let Some(link) = self.take(cx, |_| true) {
            cx.close(link);
        }
    }
}
