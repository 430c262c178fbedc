//! Admitting workers' links, and keeping their maps up to date.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use swarmpost_base::{Moment, NodeId};
use swarmpost_map::{Duty, Network, Pass};
use swarmpost_service::{Action, Context, LinkAction};
use swarmpost_wire::link::{Hello, KEEP_ALIVE_GAP, LinkId, Notice};

use crate::{NEVER, token_bucket::TokenBucket};

const LINKS_MAX: usize = 50_000;
/// A send link that has carried nothing for this long gives way to a newcomer, once the guard is full.
const SILENT_AFTER: Duration = Duration::from_secs(60);
const GO_AWAY: Notice = Notice::GoAway { retry_after_ms: 5000 };
/// A restart may be over by then, and a follower may have no other guard.
const COME_BACK_SOON: Notice = Notice::GoAway { retry_after_ms: 2000 };
/// Each update costs a worker its signatures, so changes that come close together share one.
const MAP_INTERVAL: Duration = Duration::from_secs(10);
const CACHED_UPDATES_MAX: usize = 64;
/// A larger update would fill a slow link's queue ahead of the worker's first reply, so it waits for that reply.
const PROMPT_UPDATE_BYTES_MAX: usize = 1024;
/// The worker may have asked nothing, or its map may be too old to ask with.
const UPDATE_HOLD_MAX: Duration = Duration::from_secs(1);
/// After this, that a guard has just started changes nothing for a follower.
const YOUTH: Duration = Duration::from_secs(4);

/// The onions that one link may open.
pub type Allowance = TokenBucket<1000>;

#[derive(Default)]
pub struct Links {
    open: BTreeMap<LinkId, Link>,
    /// How many of them each [source](LinkId::source) has, and the same by size.
    counts: BTreeMap<LinkId, usize>,
    crowds: BTreeSet<(usize, LinkId)>,
    /// The send links, by their last onion.
    by_last_use: BTreeSet<(Moment, LinkId)>,
    /// The read links, by when they were admitted.
    by_age: BTreeSet<(Moment, LinkId)>,
    /// Updates to the current map, by the version that they start from.
    updates: BTreeMap<u64, Bytes>,
    /// Links whose update waits for their first reply, by when it goes anyway.
    held: VecDeque<(Moment, LinkId)>,
    maps_sent_at: Option<Moment>,
    maps_due: bool,
    /// The nodes whose onion keys every worker has been sent.
    announced: BTreeSet<NodeId>,
    /// The last version that was searched for others.
    searched_version: u64,
    /// When the relay first ran.
    pub started_at: Option<Moment>,
    stopping: bool,
    is_hampered: bool,
    /// `None` until it has first been given.
    all_clear: Option<bool>,
    turned_away_total: u64,
    /// Those of them that found every place taken.
    pub crowded_total: u64,
    map_bytes_total: u64,
}

struct Link {
    pass: Pass,
    admitted_at: Moment,
    /// `None` if it is to be sent no more updates.
    map_version: Option<u64>,
    is_held: bool,
    /// Kept for send links alone.
    used_at: Option<Moment>,
    allowance: Allowance,
    /// What it was last told.
    is_hampered: bool,
    all_clear: Option<bool>,
}

impl Link {
    /// A silent send link's NAT may have forgotten it.
    fn is_listening(&self, now: Moment) -> bool {
        self.used_at.is_none_or(|at| now < at + KEEP_ALIVE_GAP)
    }

    fn tell_all_clear(&mut self, cx: &mut Context<'_>, id: LinkId, all_clear: Option<bool>) {
        if std::mem::replace(&mut self.all_clear, all_clear) != all_clear {
            notify(cx, id, Notice::AllClear(all_clear == Some(true)));
        }
    }

    fn tell(&mut self, cx: &mut Context<'_>, id: LinkId, is_hampered: bool) {
        if std::mem::replace(&mut self.is_hampered, is_hampered) != is_hampered {
            notify(cx, id, Notice::Hampered(is_hampered));
        }
    }
}

impl Links {
    /// Returns the link that was closed to make room, if one was.
    pub fn open(&mut self, cx: &mut Context<'_>, link: LinkId, hello: Hello) -> Option<LinkId> {
        let Hello { pass, duty, map_version, .. } = hello;
        let my_duty = cx.network.roster.duty(cx.me).filter(|&duty| duty != Duty::Middle);
        let is_invited = cx.network.accepts(&pass);
        if !is_invited && !cx.network.accepts_for_relay(&pass, cx.me) {
            self.turn_away(cx, link, Notice::BadPass);
        } else if !is_invited || my_duty != Some(duty) {
            self.turned_away_total += 1;
            notify(cx, link, Notice::WrongDuty);
            // The worker may know no other relay that is left.
            if let Some(from) = map_version.filter(|&from| my_duty.is_some() && from < cx.network.map.version)
            {
                self.send_update(cx, link, from);
            }
            cx.out.push(Action::Link(link, LinkAction::Close));
        } else if self.stopping {
            self.turn_away(cx, link, COME_BACK_SOON);
        } else if self.open.len() < LINKS_MAX {
            self.admit(cx, link, hello);
        } else if let Some(silent) = self.longest_silent(cx.now.moment) {
            self.turn_away(cx, silent, Notice::Idle);
            self.admit(cx, link, hello);
            return Some(silent);
        } else {
            let crowding = self.crowding_out(link);
            self.crowded_total += 1;
            self.send_away(cx, crowding.unwrap_or(link));
            return crowding.inspect(|_| self.admit(cx, link, hello));
        }
        None
    }

    /// The newest link of the source that has the most, unless the newcomer's would then have more. If each has one and
    /// the newcomer's none, readers take turns, so that nobody keeps a place for good.
    fn crowding_out(&self, newcomer: LinkId) -> Option<LinkId> {
        let own = self.counts.get(&newcomer.source()).copied().unwrap_or(0);
        let Some(&(_, source)) = self.crowds.last().filter(|(most, _)| *most > own + 1) else {
            return self.by_age.first().filter(|_| own == 0).map(|&(_, link)| link);
        };
        self.open.range(source..=source.source_end()).next_back().map(|(&link, _)| link)
    }

    fn count(&mut self, link: LinkId, change: isize) {
        let source = link.source();
        let before = self.counts.remove(&source).unwrap_or(0);
        self.crowds.remove(&(before, source));
        if let count @ 1.. = before.saturating_add_signed(change) {
            self.counts.insert(source, count);
            self.crowds.insert((count, source));
        }
    }

    fn admit(&mut self, cx: &mut Context<'_>, id: LinkId, Hello { pass, duty, map_version, .. }: Hello) {
        let old_version = map_version.filter(|version| (1..cx.network.map.version).contains(version));
        let is_held =
            old_version.is_some_and(|from| self.update_from(cx, from).len() > PROMPT_UPDATE_BYTES_MAX);
        self.held.extend(is_held.then_some((cx.now.moment + UPDATE_HOLD_MAX, id)));
        let used_at = (duty == Duty::Send).then_some(cx.now.moment);
        self.by_last_use.extend(used_at.map(|at| (at, id)));
        self.by_age.extend((duty == Duty::Read).then_some((cx.now.moment, id)));
        let mut link = Link {
            pass,
            admitted_at: cx.now.moment,
            map_version,
            is_held,
            used_at,
            allowance: Allowance::default(),
            is_hampered: false,
            all_clear: None,
        };
        link.tell_all_clear(cx, id, self.all_clear);
        link.tell(cx, id, self.is_hampered);
        let age = self.started_at.map(|at| cx.now.moment - at);
        if let Some(age) = age.filter(|&age| age < YOUTH && duty == Duty::Read) {
            notify(cx, id, Notice::Started { ago_ms: age.as_millis() as u16 });
        }
        notify(cx, id, Notice::Welcome { map_version: cx.network.map.version });
        self.open.insert(id, link);
        self.count(id, 1);
        self.send_map(cx, id);
    }

    fn longest_silent(&self, now: Moment) -> Option<LinkId> {
        self.by_last_use.first().filter(|(at, _)| now >= *at + SILENT_AFTER).map(|&(_, link)| link)
    }

    /// Sends the link's update, if it was being held.
    pub fn release_map(&mut self, cx: &mut Context<'_>, link: LinkId) {
        if self.open.get_mut(&link).is_some_and(|link| std::mem::take(&mut link.is_held)) {
            self.send_map(cx, link);
        }
    }

    /// A silent send link hears of trouble only with its next onion.
    pub fn set_hampered(&mut self, cx: &mut Context<'_>, is_hampered: bool) {
        if std::mem::replace(&mut self.is_hampered, is_hampered) == is_hampered {
            return;
        }
        tracing::info!(is_hampered, "telling workers whether this guard is cut off or slow");
        for (&id, link) in &mut self.open {
            if !is_hampered || link.is_listening(cx.now.moment) {
                link.tell(cx, id, is_hampered);
            }
        }
    }

    /// A silent send link hears only with its next onion. Until then its worker goes by its read link.
    pub fn set_all_clear(&mut self, cx: &mut Context<'_>, is_given: bool) {
        self.all_clear = Some(is_given);
        for (&id, link) in &mut self.open {
            if link.is_listening(cx.now.moment) {
                link.tell_all_clear(cx, id, self.all_clear);
            }
        }
    }

    /// Notes an onion. `None` unless the link was admitted.
    pub fn allowance(&mut self, cx: &mut Context<'_>, id: LinkId) -> Option<&mut Allowance> {
        let (link, now) = (self.open.get_mut(&id)?, cx.now.moment);
        link.tell(cx, id, self.is_hampered);
        link.tell_all_clear(cx, id, self.all_clear);
        if let Some(at) = &mut link.used_at {
            self.by_last_use.remove(&(std::mem::replace(at, now), id));
            self.by_last_use.insert((now, id));
        }
        Some(&mut link.allowance)
    }

    pub fn forget(&mut self, id: LinkId) {
        let Some(link) = self.open.remove(&id) else { return };
        self.count(id, -1);
        self.by_age.remove(&(link.admitted_at, id));
        if let Some(at) = link.used_at {
            self.by_last_use.remove(&(at, id));
        }
    }

    pub fn send_away(&mut self, cx: &mut Context<'_>, link: LinkId) {
        self.turn_away(cx, link, GO_AWAY);
    }

    /// Tells every worker to move on, but leaves the links open for replies still to come.
    pub fn send_all_away(&mut self, cx: &mut Context<'_>) {
        self.stopping = true;
        // A map that is being held back may name the only guards that are left.
        self.maps_sent_at = None;
        self.send_new_map(cx);
        self.open.keys().for_each(|&link| notify(cx, link, COME_BACK_SOON));
    }

    /// Closes the links whose pass is no longer good, and returns them.
    pub fn network_changed(&mut self, cx: &mut Context<'_>) -> Vec<LinkId> {
        self.updates.clear();
        self.maps_due = true;
        if self.has_unannounced_target(cx.network) {
            self.maps_sent_at = None;
        }
        let revoked: Vec<_> =
            self.open.iter().filter(|(_, link)| !cx.network.accepts(&link.pass)).map(|(&id, _)| id).collect();
        revoked.iter().for_each(|&link| self.turn_away(cx, link, Notice::BadPass));
        revoked
    }

    /// Sends updates if any are due, and returns when to call again.
    pub fn send_maps(&mut self, cx: &mut Context<'_>) -> Moment {
        while let Some((_, link)) = self.held.pop_front_if(|(until, _)| *until <= cx.now.moment) {
            self.release_map(cx, link);
        }
        self.send_new_map(cx).min(self.held.front().map_or(NEVER, |&(until, _)| until))
    }

    fn send_new_map(&mut self, cx: &mut Context<'_>) -> Moment {
        if !self.maps_due {
            return NEVER;
        }
        if let Some(allowed_at) =
            self.maps_sent_at.map(|at| at + MAP_INTERVAL).filter(|&at| at > cx.now.moment)
        {
            return allowed_at;
        }
        self.maps_due = false;
        self.announced = cx.network.map.onion_keys.keys().copied().collect();
        let version = cx.network.map.version;
        let behind: Vec<_> = self
            .open
            .iter()
            .filter(|(_, link)| link.map_version.is_some_and(|from| from < version))
            .map(|(&id, _)| id)
            .collect();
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

    /// A worker can follow a redirect only to a node whose key it has, so that key must get there before the shard does.
    fn has_unannounced_target(&mut self, network: &Network) -> bool {
        let (plans, former) =
            (&network.roster.shards, std::mem::replace(&mut self.searched_version, network.version));
        let plans: Vec<_> = match network.news_since(former).filter(|news| !news.has_other_hops) {
            Some(news) => news.shards.iter().map(|shard| &plans[shard.0 as usize]).collect(),
            None => plans.iter().collect(),
        };
        let mut targets = plans.into_iter().flat_map(|plan| &plan.target);
        targets.any(|node| !self.announced.contains(node) && network.map.onion_keys.contains_key(node))
    }

    fn send_map(&mut self, cx: &mut Context<'_>, id: LinkId) {
        let version = cx.network.map.version;
        let Some(link) = self.open.get_mut(&id).filter(|link| !link.is_held) else { return };
        // A send link gets at most one update, and is silent from then on.
        let follows = link.map_version.is_some() && link.used_at.is_none();
        let from = std::mem::replace(&mut link.map_version, follows.then_some(version));
        if let Some(from) = from.filter(|&from| from < version) {
            self.send_update(cx, id, from);
        }
    }

    fn send_update(&mut self, cx: &mut Context<'_>, id: LinkId, from: u64) {
        let update = self.update_from(cx, from);
        self.map_bytes_total += update.len() as u64;
        notify(cx, id, Notice::Map(update));
    }

    fn update_from(&mut self, cx: &Context<'_>, from: u64) -> Bytes {
        if self.updates.len() >= CACHED_UPDATES_MAX && !self.updates.contains_key(&from) {
            // The newest start is the cheapest to work out again.
            self.updates.pop_last();
        }
        self.updates.entry(from).or_insert_with(|| cx.network.update_for_worker(from)).clone()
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
