//! Admitting workers' links, and keeping their maps up to date.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::Moment;
use swarmpost_map::Pass;
use swarmpost_service::{Action, Context, LinkAction};
use swarmpost_wire::link::{Hello, LinkId, Notice};

use crate::{NEVER, token_bucket::TokenBucket};

const LINKS_MAX: usize = 50_000;
const GO_AWAY: Notice = Notice::GoAway { retry_after_ms: 5000 };
/// Each update costs a worker its signatures, so changes that come close together share one.
const MAP_INTERVAL: Duration = Duration::from_secs(10);
const CACHED_UPDATES_MAX: usize = 64;

/// The onions that one link may open.
pub type Allowance = TokenBucket<1000>;

#[derive(Default)]
pub struct Links {
    open: BTreeMap<LinkId, Link>,
    /// Updates to the current map, by the version that they start from.
    updates: BTreeMap<u64, Bytes>,
    maps_sent_at: Option<Moment>,
    maps_due: bool,
    stopping: bool,
    turned_away_total: u64,
    map_bytes_total: u64,
}

struct Link {
    pass: Pass,
    map_version: u64,
    allowance: Allowance,
}

impl Links {
    pub fn open(&mut self, cx: &mut Context<'_>, link: LinkId, Hello { pass, map_version }: Hello) {
        if !cx.network.accepts(&pass) {
            self.turn_away(cx, link, Notice::BadPass);
        } else if self.stopping || self.open.len() >= LINKS_MAX {
            self.send_away(cx, link);
        } else {
            notify(cx, link, Notice::Welcome { map_version: cx.network.map.version });
            self.open.insert(link, Link { pass, map_version, allowance: Allowance::default() });
            self.send_map(cx, link);
        }
    }

    /// `None` unless the link was admitted.
    pub fn allowance(&mut self, link: LinkId) -> Option<&mut Allowance> {
        self.open.get_mut(&link).map(|link| &mut link.allowance)
    }

    pub fn forget(&mut self, link: LinkId) {
        self.open.remove(&link);
    }

    pub fn send_away(&mut self, cx: &mut Context<'_>, link: LinkId) {
        self.turn_away(cx, link, GO_AWAY);
    }

    /// Tells every worker to move on, but leaves the links open for replies still to come.
    pub fn send_all_away(&mut self, cx: &mut Context<'_>) {
        self.stopping = true;
        self.open.keys().for_each(|&link| notify(cx, link, GO_AWAY));
    }

    /// Closes the links whose pass is no longer good, and returns them.
    pub fn network_changed(&mut self, cx: &mut Context<'_>) -> Vec<LinkId> {
        self.updates.clear();
        self.maps_due = true;
        let revoked: Vec<_> =
            self.open.iter().filter(|(_, link)| !cx.network.accepts(&link.pass)).map(|(&id, _)| id).collect();
        revoked.iter().for_each(|&link| self.turn_away(cx, link, Notice::BadPass));
        revoked
    }

    /// Sends updates if any are due, and returns when to call again.
    pub fn send_maps(&mut self, cx: &mut Context<'_>) -> Moment {
        if !self.maps_due {
            return NEVER;
        }
        if let Some(allowed_at) =
            self.maps_sent_at.map(|at| at + MAP_INTERVAL).filter(|&at| at > cx.now.moment)
        {
            return allowed_at;
        }
        self.maps_due = false;
        let version = cx.network.map.version;
        let behind: Vec<_> =
            self.open.iter().filter(|(_, link)| link.map_version < version).map(|(&id, _)| id).collect();
        for link in behind {
            self.send_map(cx, link);
            self.maps_sent_at = Some(cx.now.moment);
        }
        NEVER
    }

    pub fn metrics(&self) -> [(&'static str, u64); 3] {
        [
            ("worker_links", self.open.len() as u64),
            ("worker_links_turned_away_total", self.turned_away_total),
            ("map_bytes_sent_total", self.map_bytes_total),
        ]
    }

    fn send_map(&mut self, cx: &mut Context<'_>, id: LinkId) {
        let version = cx.network.map.version;
        let Some(link) = self.open.get_mut(&id).filter(|link| link.map_version < version) else { return };
        let from = std::mem::replace(&mut link.map_version, version);
        if self.updates.len() >= CACHED_UPDATES_MAX && !self.updates.contains_key(&from) {
            // The newest start is the cheapest to work out again.
            self.updates.pop_last();
        }
        let update = self.updates.entry(from).or_insert_with(|| cx.network.update_for_worker(from)).clone();
        self.map_bytes_total += update.len() as u64;
        notify(cx, id, Notice::Map(update));
    }

    fn turn_away(&mut self, cx: &mut Context<'_>, link: LinkId, why: Notice) {
        self.turned_away_total += 1;
        notify(cx, link, why);
        cx.out.push(Action::Link(link, LinkAction::Close));
    }
}

fn notify(cx: &mut Context<'_>, link: LinkId, notice: Notice) {
    cx.out.push(Action::Link(link, LinkAction::Notice(notice)));
}
