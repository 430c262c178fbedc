//! Whom to dial, and how soon.
//!
//! A search dials the first guard at once. After that it dials whoever answers a knock, since a dial costs as much as a
//! hundred knocks. Other relays than the worker's guards are knocked at only once those are silent. Any of them brings
//! the map, and one of the right duty may take a guard's place. However many they are, the worker's guards of the other
//! duty and the DNS name have a turn every few rounds.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use swarmpost_base::Moment;
use swarmpost_map::{Contact, Duty, Relay};
use swarmpost_wire::link::{Hello, LinkId, Target};

use crate::Output;
use crate::budget::Claim;
use crate::context::{Context, RelayKey, key_of, relay_of};
use crate::detector::Inquiry;
use crate::link::Link;
use crate::timing::{self, FOLLOWER_GAP_MAX, HOLD, PATIENCE, PROBE_GAP, TRY_GAP_MAX};

const DIALS_AT_ONCE: usize = 3;
const STRANGERS_PER_ROUND: usize = 2;
/// So many that could be guards come first. If all of them are silent, their whole duty may have been replaced.
const LIKELY_STRANGERS: usize = 3 * STRANGERS_PER_ROUND;
/// After this many dials in vain, each gap is half as long again as the last.
const QUICK_DIALS: u32 = 2;
const GAP_GROWTH: f64 = 1.5;
/// After this many, a dial no longer draws on the budget's reserve.
const FRESH_DIALS: u32 = 6;
/// After more handshakes than this in a row have not finished, a host that answers by TCP is likely to be frozen.
const UNFINISHED_BY_CHANCE: u32 = 2;
/// With an empty budget, a dial that little speaks for goes this often: to a relay that may be frozen, or in search of a
/// guard that reaches a middle.
const DOUBTFUL_GAP: Duration = Duration::from_mins(3);
/// A follower's dials keep to its five seconds through any fault, but only through so many refusals of its pass.
const FOLLOWER_REFUSALS: u32 = 4;

/// One duty's dials. It outlasts searches, so that a link which keeps failing does not start afresh each time.
#[derive(Default)]
pub(crate) struct Dialler {
    pub dials: Vec<Link>,
    /// Dials that reached a relay since a member last answered, and when each relay had its last.
    pub vain_dials: u32,
    tried: BTreeMap<RelayKey, Moment>,
    pub last_at: Moment,
    /// Not before this.
    next_at: Moment,
    /// The same for a follower without a link.
    follower_at: Moment,
    /// When the budget can pay for the dial that it last refused.
    pub affordable_at: Moment,
    /// Whether a person is waiting for the next.
    is_hurried: bool,
    /// Dials since a handshake last finished, or a link was last sound.
    unfinished_dials: u32,
    /// Whether the link is to carry subscriptions.
    pub is_following: bool,
    /// Relays that have turned the worker away for good, since a member last answered.
    refusals: u32,
    search: Search,
}

/// What is forgotten once there is a sound link.
#[derive(Default)]
struct Search {
    /// The dials that were made though no knock had been answered.
    blind_dials: usize,
    /// Whether the next to dial is known.
    is_decided: bool,
    /// Strangers that have been knocked at, and those that are still to be, so that none has two turns before all had one.
    knocked: Vec<Target>,
    strangers: VecDeque<Target>,
    map_knocks: usize,
}

/// What a dial is for.
pub(crate) struct Need<'a> {
    pub hello: Hello,
    pub inquiry: &'a Inquiry,
    /// The link that is in doubt. Its guard is dialled last.
    pub suspect: Option<&'a Link>,
    pub rtt: Duration,
    pub is_link_down: bool,
    /// Whether the other duty's search will find out when an outage ends.
    pub can_rest: bool,
    /// When the other duty's link was dialled, if it works.
    pub other_dialled_at: Option<Moment>,
    pub twice: bool,
    /// Whether a second guard is dialled too, before any knock has shown which of them is there.
    pub may_hedge: bool,
    /// Whether a relay that can give only the map is worth a dial.
    pub is_map_wanted: bool,
}

impl Need<'_> {
    /// A guard that is only of no use still carries the tries that would see the fault end.
    fn lacks_link(&self) -> bool {
        self.suspect.is_none_or(|link| link.doubted_since.is_some() || link.leaving)
    }
}

impl Dialler {
    /// A member's reply has come, so the dials that led to it were not in vain.
    pub(crate) fn note_success(&mut self) {
        (self.vain_dials, self.refusals) = (0, 0);
        (self.next_at, self.follower_at) = Default::default();
        self.tried.clear();
    }

    pub(crate) fn is_followers(&self) -> bool {
        self.is_following && self.refusals < FOLLOWER_REFUSALS
    }

    /// Whether only a relay's own process, and not its host, is to be believed that it is there.
    pub(crate) fn is_wary(&self) -> bool {
        self.unfinished_dials > UNFINISHED_BY_CHANCE
    }

    /// A guard has turned the worker away, and has not said when to come back.
    pub(crate) fn note_refusal(&mut self) {
        self.refusals += 1;
    }

    pub(crate) fn hurry(&mut self) {
        self.affordable_at = Moment::default();
        (self.next_at, self.is_hurried) = (self.next_at.min(self.last_at + PATIENCE), true);
    }

    pub(crate) fn put_off(&mut self, until: Moment) {
        (self.next_at, self.follower_at) = (self.next_at.max(until), self.follower_at.max(until));
    }

    /// The worker has other guards now, or they other addresses.
    pub(crate) fn note_new_guards(&mut self) {
        (self.search, self.next_at, self.follower_at) = Default::default();
    }

    pub(crate) fn end_search(&mut self, cx: &mut Context) {
        self.dials.drain(..).for_each(|link| cx.close(link));
        (self.search, self.unfinished_dials, self.affordable_at) = Default::default();
    }

    pub(crate) fn take(&mut self, id: LinkId) -> Option<Link> {
        self.dials.extract_if(.., |link| link.id == id).next()
    }

    /// A guard has told a dial of its wait in line, or called it. One place is enough, so only the best is kept.
    pub(crate) fn note_line(&mut self, cx: &mut Context, id: LinkId, wait_ms: u32) {
        let Some(dial) = self.dials.iter_mut().find(|dial| dial.id == id) else { return };
        dial.note_line(cx.now, wait_ms, cx.memory.rtt);
        if wait_ms == 0 {
            // Its handshake begins only now.
            (dial.dialled_at, dial.is_called) = (cx.now, true);
        }
        self.unfinished_dials = 0;
        let turn_at = |dial: &Link| Some(dial.place_in_line(cx.now)?.turn_at);
        let best = self.dials.iter().filter_map(turn_at).min();
        let others = Vec::from_iter(self.dials.extract_if(.., |dial| turn_at(dial) > best));
        others.into_iter().for_each(|dial| cx.close(dial));
    }

    /// A handshake has finished. It is in vain until a member answers.
    pub(crate) fn note_up(&mut self, cx: &mut Context, link: &Link) {
        self.unfinished_dials = 0;
        if self.tried.get(&link.key).is_none_or(|&at| at < link.dialled_at) {
            self.note_try(cx, link.key, link.rtt);
        }
    }

    /// Until when a handshake in progress holds the next back. On a slow link, another would only get in its way.
    pub(crate) fn busy_until(&self, inquiry: &Inquiry, rtt: Duration) -> Moment {
        let until = |dial: &Link| match inquiry.answered_at(dial.key) {
            _ if dial.received_bytes.is_some_and(|bytes| bytes > 0) => {
                // A guard that has restarted in the middle of it still answers, and never finishes it.
                let hopeless_at = self.is_followers().then(|| dial.dialled_at + timing::long_handshake(rtt));
                hopeless_at.into_iter().fold(dial.heard_at + PATIENCE, Moment::min)
            }
            Some(at) => at.max(dial.dialled_at) + timing::handshake(rtt) + rtt,
            None => Moment::default(),
        };
        let in_line = self.dials.iter().filter_map(|dial| Some(dial.in_line?.until));
        self.dials.iter().map(until).chain(in_line).max().unwrap_or_default()
    }

    /// Whether a dial is being answered, or only waits for its turn, so that more knocks would tell nothing.
    pub(crate) fn is_on_its_way(&self, inquiry: &Inquiry, now: Moment, rtt: Duration) -> bool {
        self.search.is_decided || now < self.busy_until(inquiry, rtt)
    }

    /// Whether none of the guards will do, though the worker's own link works.
    pub(crate) fn are_guards_ruled_out(&self, cx: &Context, need: &Need) -> bool {
        cx.free_guards(need.hello.duty).all(|guard| match need.inquiry.answered_at(key_of(&guard)) {
            _ if need.suspect.is_some_and(|link| link.key == key_of(&guard)) => true,
            Some(_) => !self.is_untried_and_there(need.inquiry, &guard),
            None => need.inquiry.is_conclusive(),
        })
    }

    /// The guards that a round knocks at.
    pub(crate) fn guard_doors(&self, cx: &Context, need: &Need) -> Vec<Target> {
        let guards = cx.free_guards(need.hello.duty);
        guards.filter(|guard| need.suspect.is_none_or(|link| link.key != key_of(guard))).collect()
    }

    /// Whom the next round knocks at.
    pub(crate) fn doors(&mut self, cx: &mut Context, need: &Need) -> Vec<Target> {
        let Need { inquiry, hello: Hello { duty, .. }, .. } = *need;
        let mut doors = self.guard_doors(cx, need);
        let has_hope = doors.iter().any(|guard| self.is_untried_and_there(inquiry, guard));
        let patience = if cx.is_flapping() && need.suspect.is_some_and(|link| link.doubted_since.is_some()) {
            HOLD
        } else {
            timing::outage(need.rtt)
        };
        if !has_hope
            && (doors.is_empty() || inquiry.witnessed_knocks() > 1 || cx.now >= inquiry.since + patience)
        {
            // One that has answered is the witness against the guards.
            let knocked = &self.search.knocked;
            doors
                .extend(knocked.iter().find(|target| inquiry.answered_at(key_of(target)).is_some()).cloned());
            if !self
                .search
                .knocked
                .iter()
                .any(|it| self.is_untried_and_there(inquiry, it) && cx.has_duty(duty, key_of(it)))
            {
                for target in self.next_strangers(cx, need) {
                    if !doors.contains(&target) {
                        doors.push(target);
                    }
                }
            }
        }
        doors
    }

    /// Dials if that is due. Returns when to look again.
    pub(crate) fn advance(&mut self, cx: &mut Context, need: &Need, has_stranger: bool) -> Option<Moment> {
        let Need { ref hello, inquiry, rtt, twice, .. } = *need;
        self.search.is_decided = false;
        let (target, at, claim) = self.choose(cx, need)?;
        let key = key_of(&target);
        if has_stranger && !cx.is_guard(hello.duty, key) {
            return None;
        }
        let is_first = self.last_at < inquiry.since && inquiry.cut_off_at(rtt).is_none();
        let has_answered = cx.has_duty(hello.duty, key) && self.has_answered_since_try(inquiry, key, false);
        // Only a fresh answer brings a dial, so knocks go on again once one could.
        let knock_at =
            Some(self.turn_at(need, key).max(self.affordable_at)).filter(|&at| has_answered && at > cx.now);
        self.search.is_decided =
            is_first || knock_at.is_some() || has_answered && inquiry.has_just_answered(cx.now, key, rtt);
        let other_dialled_at =
            need.other_dialled_at.filter(|&at| at > self.last_at && need.suspect.is_none());
        // A newer handshake has ended where the last did not, so the fault that they met is over.
        let is_fault_over = other_dialled_at.is_some() && self.is_wary();
        let at = if is_fault_over { cx.now } else { at }.max(self.busy_until(inquiry, rtt));
        if at > cx.now {
            return Some(knock_at.map_or(at, |knock_at| at.min(knock_at)));
        }
        let sure_at = other_dialled_at.map(|at| at + PATIENCE);
        let is_sure = sure_at.is_some_and(|at| at <= cx.now);
        let (lacks_link, is_promising) = (need.lacks_link(), self.is_promising(inquiry, key));
        let is_likely = self.is_there(inquiry, key) || self.search.blind_dials == 0 && !need.is_link_down;
        let is_followers = self.keeps_pace(need, key) && is_likely;
        let promised_at = match cx.memory.last_dial {
            _ if is_fault_over => cx.now,
            _ if is_followers => self.last_at + FOLLOWER_GAP_MAX,
            _ if is_sure => self.last_at + TRY_GAP_MAX,
            _ if !lacks_link => self.last_at + DOUBTFUL_GAP * if self.is_followers() { 1 } else { 5 },
            None => Moment::default(),
            Some((at, _)) if !is_promising => at + DOUBTFUL_GAP,
            Some((at, duty)) => at + TRY_GAP_MAX + if duty == hello.duty { PATIENCE } else { Duration::ZERO },
        };
        let has_woken = self.is_wary() && self.is_there(inquiry, key);
        let claim = if is_sure || has_woken || self.is_hurried { Claim::Fresh } else { claim };
        if let Err(at) = cx.budget.pay_dial(cx.now, claim, promised_at) {
            self.affordable_at = at;
            return Some(sure_at.filter(|&at| at > cx.now).map_or(at, |sure_at| at.min(sure_at)));
        }
        if lacks_link && !is_followers && !is_sure {
            cx.memory.last_dial = Some((cx.now, hello.duty));
        }
        if lacks_link && is_promising && is_likely {
            // Each quiet minute makes up for one.
            let quiet = (cx.now - self.next_at).div_duration_f64(TRY_GAP_MAX) as u32;
            self.vain_dials = self.vain_dials.saturating_sub(quiet);
        }
        let (link, target) = (cx.new_link_id(), inquiry.door_of(target));
        if self.is_there(inquiry, key) {
            self.note_try(cx, key, rtt);
        } else {
            self.search.blind_dials += 1;
        }
        tracing::debug!(?link, duty = ?hello.duty, vain = self.vain_dials, "dialling");
        (self.last_at, self.is_hurried, self.search.is_decided) = (cx.now, false, false);
        self.unfinished_dials += 1;
        if self.dials.len() >= DIALS_AT_ONCE {
            // The oldest stays, since on a very long link no dial would otherwise last until its answer.
            cx.close(self.dials.remove(1));
        }
        self.dials.push(Link::new(link, key, cx.now));
        let mut hello = hello.clone();
        if !cx.has_duty(hello.duty, key) {
            hello.map_version = Some(cx.map_cache.version_to_ask_from());
        }
        let map_start = hello.map_version.map(|_| cx.map_cache.update_start()).unwrap_or_default();
        cx.out.push(Output::Dial { link, target, hello, twice, tcp: inquiry.is_udp_blocked(), map_start });
        Some(cx.now + timing::handshake(rtt))
    }

    /// The next to dial, and from when.
    fn choose(&mut self, cx: &mut Context, need: &Need) -> Option<(Target, Moment, Claim)> {
        let Need { inquiry, hello: Hello { duty, .. }, is_link_down, .. } = *need;
        let claim = if self.vain_dials < FRESH_DIALS { Claim::Fresh } else { Claim::Stale };
        let is_suspect = |target: &Target| need.suspect.is_some_and(|link| link.key == key_of(target));
        let is_fresh = |target: &&Target| inquiry.has_just_answered(cx.now, key_of(target), need.rtt);
        let is_idle = |target: &&Target| self.dials.iter().all(|dial| dial.key != key_of(target));
        let mut guards: Vec<_> = cx.free_guards(duty).collect();
        guards.sort_by_key(|guard| (is_suspect(guard), !is_idle(&guard)));
        if let Some(guard) =
            guards.iter().filter(is_fresh).find(|guard| self.is_untried_and_there(inquiry, guard))
        {
            // The answer of one that is being dialled may be just behind.
            let grace = inquiry
                .answered_at(key_of(guard))
                .filter(|_| !self.dials.is_empty())
                .map(|at| at + PROBE_GAP);
            return Some((guard.clone(), grace.unwrap_or_default(), Claim::Fresh));
        }
        let are_guards_out = self.are_guards_ruled_out(cx, need);
        let is_of_use = |key| {
            !cx.is_held(key)
                && (cx.has_duty(duty, key) || need.is_map_wanted || relay_of(cx.map_cache, key).is_none())
        };
        let strangers = self.search.knocked.iter().filter(|it| are_guards_out && is_of_use(key_of(it)));
        let there = guards.iter().chain(strangers).filter(|it| self.is_there(inquiry, key_of(it)));
        // One that has restarted may never end the dial that it had.
        let is_due = |target: &&Target| {
            let is_dead = |dial: &Link| cx.now >= dial.dialled_at + timing::long_handshake(need.rtt);
            let mut dials = self.dials.iter().filter(|dial| dial.key == key_of(target));
            dials.all(|dial| self.is_followers() && is_dead(dial))
        };
        let best = there.filter(is_fresh).filter(is_due).min_by_key(|it| {
            let key = key_of(it);
            (!is_idle(it), self.tried.get(&key), !cx.has_duty(duty, key))
        });
        if let Some(target) = best {
            // The answer of one that lacks a dial may be just behind.
            let answered_at = inquiry.last_answer_at(key_of(target), true).filter(|_| !is_idle(&target));
            let at = self.turn_at(need, key_of(target));
            return Some((target.clone(), answered_at.map_or(at, |it| at.max(it + PROBE_GAP)), claim));
        }
        // Some networks pass a handshake and drop every knock.
        let blind_dials = self.search.blind_dials;
        let target =
            match guards.get(if self.dials.is_empty() { blind_dials % guards.len().max(1) } else { 0 }) {
                Some(guard) => guard.clone(),
                None => self.next_stranger(cx, need)?.clone(),
            };
        let is_another = !is_suspect(&target) && self.dials.iter().all(|dial| dial.key != key_of(&target));
        let is_hedge = need.may_hedge && blind_dials == 1 && is_another;
        if (blind_dials == 0 && self.dials.is_empty() || is_hedge) && !is_link_down {
            let at = self.turn_at(need, key_of(&target));
            return Some((target, at, claim));
        }
        let from = self.last_at.max(inquiry.since);
        let gap = match self.is_hurried {
            true => PATIENCE,
            false if need.can_rest => return None,
            false => (from - inquiry.since).max(if is_link_down { HOLD + PATIENCE } else { PATIENCE }),
        };
        Some((target, self.next_at.max(from + gap.min(TRY_GAP_MAX + HOLD)), Claim::Stale))
    }

    fn is_promising(&self, inquiry: &Inquiry, key: RelayKey) -> bool {
        !self.is_wary() || self.is_there(inquiry, key)
    }

    /// Whether this dial is owed to a follower's five seconds.
    fn keeps_pace(&self, need: &Need, key: RelayKey) -> bool {
        self.is_followers() && need.lacks_link() && self.is_promising(need.inquiry, key)
    }

    fn turn_at(&self, need: &Need, key: RelayKey) -> Moment {
        if self.keeps_pace(need, key) { self.follower_at.min(self.next_at) } else { self.next_at }
    }

    /// One that answered may have died since, so each dial takes a new answer.
    fn is_there(&self, inquiry: &Inquiry, key: RelayKey) -> bool {
        [false, true].into_iter().any(|tcp| self.has_answered_since_try(inquiry, key, tcp))
    }

    fn has_answered_since_try(&self, inquiry: &Inquiry, key: RelayKey, tcp: bool) -> bool {
        inquiry.last_answer_at(key, tcp) > self.tried.get(&key).copied()
    }

    fn is_untried_and_there(&self, inquiry: &Inquiry, target: &Target) -> bool {
        let key = key_of(target);
        inquiry.answered_at(key) > self.tried.get(&key).copied()
    }

    fn note_try(&mut self, cx: &mut Context, key: RelayKey, rtt: Duration) {
        let growth = GAP_GROWTH.powi(self.vain_dials.saturating_sub(QUICK_DIALS) as i32);
        let gap = timing::handshake(rtt).mul_f64(growth);
        self.vain_dials += u32::from(gap < TRY_GAP_MAX);
        let spread = cx.random.random_range(0.85..1.0);
        [self.next_at, self.follower_at] =
            [TRY_GAP_MAX, FOLLOWER_GAP_MAX].map(|longest| cx.now + gap.min(longest).mul_f64(spread));
        self.tried.insert(key, cx.now);
    }

    fn next_strangers(&mut self, cx: &mut Context, need: &Need) -> Vec<Target> {
        self.next_stranger(cx, need);
        let Search { knocked, strangers, map_knocks, .. } = &mut self.search;
        let mut next: Vec<_> = strangers.drain(..STRANGERS_PER_ROUND.min(strangers.len())).collect();
        if need.is_map_wanted {
            let sources = map_sources(cx, need.hello.duty);
            // A command may not last long, so at first all the guards go together, and the name is next.
            let guards = sources.iter().filter(|source| key_of(source).is_some()).count();
            let count = if *map_knocks == 0 { guards.max(1) } else { 1 };
            next.extend(sources.iter().cycle().skip(*map_knocks % sources.len().max(1)).take(count).cloned());
            *map_knocks += count;
        }
        knocked.retain(|target| !next.contains(target));
        knocked.extend(next.iter().cloned());
        next
    }

    fn next_stranger(&mut self, cx: &mut Context, need: &Need) -> Option<&Target> {
        self.search.strangers.retain(|target| !cx.is_held(key_of(target)));
        if self.search.strangers.is_empty() {
            self.search.strangers = strangers(cx, need.hello.duty, need.is_map_wanted);
        }
        self.search.strangers.front()
    }
}

/// The worker's guards of the other duty, which know its address already, and then the name.
fn map_sources(cx: &Context, duty: Duty) -> Vec<Target> {
    let (invite, map) = (&cx.map_cache.invite, cx.map_cache.map());
    let name = map.and_then(|map| map.about.dns_name.as_ref()).or(invite.dns_name.as_ref());
    let others = Duty::GUARDS.into_iter().filter(|&other| other != duty);
    others.flat_map(|other| cx.free_guards(other)).chain(name.cloned().map(Target::Name)).collect()
}

/// Relays of this duty come before those that can give only the map, and the invite may be newer than the map.
fn strangers(cx: &mut Context, duty: Duty, is_map_wanted: bool) -> VecDeque<Target> {
    let (invite, map) = (&cx.map_cache.invite, cx.map_cache.map());
    let mapped = || map.into_iter().flat_map(|map| map.relays.values());
    let invited = invite.relays.iter().filter(|relay| mapped().all(|known| known.contact != relay.contact));
    let mut all: Vec<_> = invited
        .map(|relay| (false, relay.duty, relay.contact, &relay.more_addresses))
        .chain(mapped().map(|relay| (true, Some(relay.duty), relay.contact, &relay.more_addresses)))
        .collect();
    all.retain(|&(_, its_duty, contact, _)| {
        let is_guard = |duty| cx.guards(duty).any(|guard| guard.contact == contact);
        let is_free = !Duty::GUARDS.into_iter().any(is_guard) && !cx.is_held(Some(contact.key));
        is_free && (its_duty == Some(duty) || its_duty != Some(Duty::Middle) && is_map_wanted)
    });
    all.shuffle(cx.random);
    all.sort_by_key(|&(is_mapped, its_duty, ..)| (is_mapped, its_duty != Some(duty)));
    let first = all.iter().filter(|(is_mapped, ..)| !is_mapped).count() + LIKELY_STRANGERS;
    all.get_mut(first..).unwrap_or_default().shuffle(cx.random);
    // This device may lack the IP version of all those. Any sooner, and everybody who lost their guards would go to the same few.
    let relay = |contact: &Contact| mapped().find(|relay| relay.contact == *contact);
    let tried = Vec::from_iter(all.iter().take(first).filter_map(|(_, _, contact, _)| relay(contact)));
    let is_other = |it: &Relay| it.duty == duty && it.adds_ip_version(tried.iter().copied());
    if let Some(rest) = all.get_mut(first..)
        && let Some(place) = rest.iter().position(|(_, _, contact, _)| relay(contact).is_some_and(is_other))
    {
        rest.swap(0, place);
    }
    all.into_iter()
        .map(|(_, _, contact, more)| Target::Relay {
            key: contact.key,
            addresses: [contact.address].into_iter().chain(more.iter().copied()).collect(),
        })
        .collect()
}
