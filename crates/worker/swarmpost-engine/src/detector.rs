//! The failure detector. No timer can tell a slow link from a dead guard, but other relays on the same link can.
//!
//! An inquiry goes in rounds. Each probes the silent guard, and asks witnesses through the same queue: another link by a
//! probe, and a relay by a knock, which needs no link. Only answers count, so a witness that has itself died misleads
//! nobody. The detector gives a verdict and says who is there. It never dials.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_wire::link::{LinkId, PULSE_GAP, Target};

use crate::Output;
use crate::context::{Context, RelayKey, key_of};
use crate::link::Link;
use crate::timing::{self, FOLLOWER_GAP_MAX, HOLD, PAUSE, PROBE_GAP, SMALL_TRY_GAP_MAX, TRY_GAP_MAX};

/// One witness's answers that convict a guard. On the worst link, chance loses three probes in a row less than once in 100.
const ANSWERS_TO_CONVICT: u32 = 3;
/// With their headers. A knock by TCP is a first packet, which the system repeats twice.
const PROBE_BYTES: usize = 54;
const KNOCK_BYTES: [usize; 2] = [71, 180];

/// Why a link is in trouble.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// It is silent, and too few answers have come to say why.
    Unsure,
    /// Others answer and its guard does not, or its guard is of no use, or there is no link.
    GuardDead,
    /// Nobody answers, so dialling would not help.
    LinkDown,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Witness {
    Link { id: LinkId, tcp: bool },
    Relay { key: RelayKey, tcp: bool },
}

struct Answers {
    count: u32,
    first_at: Moment,
    last_at: Moment,
}

struct Knock {
    witness: Witness,
    at: Moment,
    target: Target,
    /// A ring's answer may wait for a frozen relay, and says nothing of the link.
    is_ring: bool,
}

/// Whom a round may ask.
pub(crate) struct Round<'a> {
    pub suspect: Option<&'a Link>,
    pub links: Vec<(LinkId, bool)>,
    pub relays: Vec<Target>,
    pub rtt: Duration,
    /// Whether a request waits on the verdict, and not only a subscription.
    pub is_urgent: bool,
    /// Whether a follower is waiting, who is owed mail within 5 s of an outage's end.
    pub is_followers: bool,
    /// Whether hosts have answered for relays that seem to be frozen.
    pub is_wary: bool,
}

pub(crate) struct Inquiry {
    pub since: Moment,
    pub round_at: Moment,
    last_round_at: Moment,
    /// Rounds before this are a follower's extra ones.
    full_round_at: Moment,
    rounds: u32,
    rounds_before_knocks: u32,
    is_thrifty: bool,
    /// Rounds that are still to follow closely, without waiting for answers.
    quick_rounds: u32,
    /// Rounds that have knocked while nobody had answered.
    vain_rounds: usize,
    turns: usize,
    has_knocked_by_tcp: bool,
    knocks: BTreeMap<LinkId, Knock>,
    /// How many answers to knocks have been timed, and the least that one took.
    timed: (u32, Duration),
    /// How long the first answer of all took, if it was to a knock by TCP and no round has left since.
    first_answer_took: Option<Duration>,
    /// Whether a relay that seemed frozen has answered a ring.
    has_one_woken: bool,
    /// Where each relay answered. The invite may know other addresses for it than the map does.
    doors: BTreeMap<RelayKey, Target>,
    answers: BTreeMap<Witness, Answers>,
    /// The first round since a relay's own process last answered. Its host's system alone answers a knock by TCP.
    unanswered_since: Option<Moment>,
}

impl Inquiry {
    /// On a link that keeps dropping out, it `is_thrifty`: the second round waits for answers to the first.
    pub(crate) fn new(now: Moment, is_thrifty: bool) -> Self {
        Self {
            since: now,
            round_at: now,
            last_round_at: now,
            full_round_at: now,
            rounds: 0,
            rounds_before_knocks: 0,
            is_thrifty,
            quick_rounds: if is_thrifty { 0 } else { ANSWERS_TO_CONVICT - 1 },
            vain_rounds: 0,
            turns: 0,
            has_knocked_by_tcp: false,
            knocks: BTreeMap::new(),
            timed: (0, Duration::MAX),
            first_answer_took: None,
            has_one_woken: false,
            doors: BTreeMap::new(),
            answers: BTreeMap::new(),
            unanswered_since: None,
        }
    }

    /// Once probed, a guard must show that it hears the worker: over QUIC, one that does not still repeats its own
    /// packets for minutes.
    pub(crate) fn awaits_proof(&self, suspect: &Link) -> bool {
        self.rounds > 0 && !suspect.tcp && suspect.reached_at <= self.since
    }

    /// For a guard that is silent.
    pub(crate) fn verdict(&self, now: Moment, suspect: &Link) -> Verdict {
        match self.answers_lacking(suspect) {
            0 => Verdict::GuardDead,
            _ if self.answers.is_empty() && now >= self.since + timing::outage(suspect.rtt) => {
                Verdict::LinkDown
            }
            _ => Verdict::Unsure,
        }
    }

    /// Whether the silence, which has just ended, was the worker's own link's.
    pub(crate) fn was_outage(&self, now: Moment, suspect: &Link) -> bool {
        now > self.since + timing::REST && self.answers_lacking(suspect) > 1 && self.rounds > 1
    }

    /// A guard that has been heard meanwhile is more likely to have lost its probes by chance, and gets twice as many.
    pub(crate) fn answers_lacking(&self, suspect: &Link) -> u32 {
        (ANSWERS_TO_CONVICT << u32::from(suspect.heard_at > self.since)).saturating_sub(self.most_answers())
    }

    /// The rounds that are known to have got through.
    pub(crate) fn most_answers(&self) -> u32 {
        self.answers.values().map(|answers| answers.count).max().unwrap_or(0)
    }

    /// Whether a relay that was knocked at all along, and is silent, must be dead. The first answer may be to a round
    /// that left it out.
    pub(crate) fn is_conclusive(&self) -> bool {
        self.witnessed_knocks() > ANSWERS_TO_CONVICT
    }

    /// The rounds with knocks that are known to have got through.
    pub(crate) fn witnessed_knocks(&self) -> u32 {
        let count = |(witness, answers): (&Witness, &Answers)| match witness {
            Witness::Link { .. } => answers.count.saturating_sub(self.rounds_before_knocks),
            Witness::Relay { .. } => answers.count,
        };
        self.answers.iter().map(count).max().unwrap_or(0)
    }

    /// When a relay began to answer knocks, or to answer them in one more way.
    pub(crate) fn answered_at(&self, key: RelayKey) -> Option<Moment> {
        [false, true]
            .into_iter()
            .filter_map(|tcp| Some(self.answers.get(&Witness::Relay { key, tcp })?.first_at))
            .max()
    }

    /// When a relay last answered a knock of that kind. Only one by UDP shows that its own process runs.
    pub(crate) fn last_answer_at(&self, key: RelayKey, tcp: bool) -> Option<Moment> {
        Some(self.answers.get(&Witness::Relay { key, tcp })?.last_at)
    }

    /// Whether a relay has answered so lately that the worker's link is likely still to work.
    pub(crate) fn has_just_answered(&self, now: Moment, key: RelayKey, rtt: Duration) -> bool {
        let last = self.last_answer_at(key, false).max(self.last_answer_at(key, true));
        last.is_some_and(|at| now < at + timing::outage(rtt) + 2 * rtt)
    }

    /// What was learned before the worker's link dropped out says nothing of when it is back.
    pub(crate) fn forget_if_cut_off(&mut self, now: Moment, rtt: Duration) {
        if self.has_udp_answer() && self.cut_off_at(rtt).is_some_and(|at| at <= now) {
            self.answers.clear();
        }
    }

    /// The same relay, at the addresses where it has answered, if it has.
    pub(crate) fn door_of(&self, target: Target) -> Target {
        self.doors.get(&key_of(&target)).cloned().unwrap_or(target)
    }

    /// Whether TCP gets through and UDP does not. One answer may be chance.
    pub(crate) fn is_udp_blocked(&self) -> bool {
        // The name's answers say nothing of UDP.
        let relays = self.answers.iter().filter(|(it, _)| !matches!(it, Witness::Relay { key: None, .. }));
        relays.map(|(_, answers)| answers.count).max() > Some(1) && !self.has_udp_answer()
    }

    /// The round trip: the `last` that a link had, unless the knocks show it to be far longer now. One answer may only
    /// have sat through an outage.
    pub(crate) fn round_trip(&self, last: Duration) -> Duration {
        if self.timed.0 > 1 && self.timed.1 > last + PAUSE { self.timed.1 } else { last }
    }

    /// Whether a handshake that gave `rtt` has sat through a hang: frozen relays have woken, and knocks were far quicker.
    pub(crate) fn explains(&self, rtt: Duration) -> bool {
        self.has_one_woken && rtt.saturating_sub(timing::REST) > self.timed.1
    }

    /// From when no relay can be said to be in reach.
    pub(crate) fn cut_off_at(&self, rtt: Duration) -> Option<Moment> {
        self.unanswered_since.map(|since| since + timing::outage(rtt))
    }

    /// Whether a round that leaves now asks only the worker's own guards, in the one way that last worked.
    pub(crate) fn is_light_round(&self, now: Moment) -> bool {
        now < self.full_round_at
    }

    /// Sends a round, and sets when the next is due.
    pub(crate) fn ask(&mut self, cx: &mut Context, round: Round) {
        let Round { suspect, mut links, relays, rtt, is_urgent, is_followers, is_wary } = round;
        let (now, age) = (cx.now, cx.now - self.since);
        // The system repeats a knock by TCP, so a late answer shows an outage's end before any probe has got through.
        // Where outages are the rule, the guard then has one round trip to answer before witnesses are paid for.
        let is_back = self.first_answer_took.take().is_some_and(|took| took > timing::handshake(rtt));
        if let Some(link) = suspect.filter(|link| is_back && !link.tcp && !is_urgent && cx.is_flapping()) {
            (self.last_round_at, self.round_at) = (now, now + rtt + PROBE_GAP);
            return probe(cx, link.id);
        }
        let is_light = self.is_light_round(now);
        let is_tcp_due =
            !is_light && !self.has_udp_answer() && self.vain_rounds > 0 && age >= timing::echo(rtt);
        let ways = [(false, !cx.memory.used_tcp), (true, cx.memory.used_tcp || is_tcp_due)];
        // QUIC repeats what follows a lost probe, and nobody repeats a knock.
        links.retain(|_| {
            !self.is_thrifty
                || suspect.is_none()
                || relays.is_empty()
                || !self.answers.is_empty()
                || age > HOLD
        });
        let mut asked: Vec<_> =
            links.into_iter().map(|(id, tcp)| (Witness::Link { id, tcp }, None)).collect();
        for (tcp, is_used) in ways {
            // A name can be knocked at only by TCP.
            let fitting = relays.iter().filter(|target| if key_of(target).is_some() { is_used } else { tcp });
            asked.extend(fitting.map(|target| (Witness::Relay { key: key_of(target), tcp }, Some(target))));
        }
        if self.answers.is_empty() && !relays.is_empty() {
            // In an outage each is asked once, and then they take turns. Without a link to probe, only TCP does.
            let takes_turns = |witness: &Witness| {
                let is_extra = matches!(witness, Witness::Relay { tcp: true, .. }) && !cx.memory.used_tcp;
                self.has_been_asked(witness) && (suspect.is_some() || is_extra)
            };
            let (rest, mut first): (Vec<_>, Vec<_>) = asked.into_iter().partition(|(it, _)| takes_turns(it));
            if self.is_thrifty && suspect.is_some() && !cx.memory.used_tcp && self.vain_rounds > 0 {
                first.truncate(1);
            }
            if first.is_empty() || suspect.is_none() {
                first.extend(rest.get(self.turns % rest.len().max(1)));
                self.turns += 1;
            }
            (asked, self.vain_rounds) = (first, self.vain_rounds + 1);
        }
        self.rounds_before_knocks += u32::from(relays.is_empty() && self.rounds_before_knocks == self.rounds);
        suspect.into_iter().for_each(|link| probe(cx, link.id));
        self.knocks.retain(|_, knock| now < knock.at + TRY_GAP_MAX);
        for (witness, target) in asked {
            match (witness, target) {
                (Witness::Relay { tcp, .. }, Some(target)) => {
                    self.knock(cx, witness, target.clone(), tcp, is_wary)
                }
                (Witness::Link { id, .. }, _) => probe(cx, id),
                (Witness::Relay { .. }, None) => {}
            }
        }
        let longest = match suspect {
            Some(_) if is_urgent => (age / 16).max(PULSE_GAP / 4),
            Some(_) => (age / 32).max(PULSE_GAP),
            None => (age / 8).max(PULSE_GAP / 4),
        };
        let usual = (if is_urgent { age } else { 2 * age }).min(longest).min(SMALL_TRY_GAP_MAX);
        let is_shortened = is_followers && usual > FOLLOWER_GAP_MAX;
        if is_shortened && !is_light {
            self.full_round_at = now + (usual - PAUSE);
        }
        let gap = if is_shortened { FOLLOWER_GAP_MAX } else { usual }.max(rtt + PROBE_GAP);
        self.round_at = now + if self.quick_rounds > 0 { PROBE_GAP } else { gap };
        (self.last_round_at, self.rounds, self.quick_rounds) =
            (now, self.rounds + 1, self.quick_rounds.saturating_sub(1));
        self.unanswered_since.get_or_insert(now);
    }

    /// Hears an answer to a knock, or from another link than the suspect's, which is `tcp` or not.
    pub(crate) fn on_echo(&mut self, now: Moment, id: LinkId, tcp: Option<bool>) {
        let witness = tcp.map(|tcp| Witness::Link { id, tcp });
        let knock = self.knocks.remove(&id);
        let Some(witness) = witness.or(knock.as_ref().map(|knock| knock.witness)) else { return };
        if let Some(Knock { at, target, is_ring, .. }) = knock {
            self.doors.insert(key_of(&target), target);
            self.has_one_woken |= is_ring;
            if !is_ring {
                self.timed = (self.timed.0 + 1, self.timed.1.min(now - at));
                let is_first = self.answers.is_empty() && matches!(witness, Witness::Relay { tcp: true, .. });
                self.first_answer_took = is_first.then(|| now - at);
            }
        }
        if self.answers.is_empty() {
            self.quick_rounds = ANSWERS_TO_CONVICT - 1;
        }
        if !matches!(witness, Witness::Relay { tcp: true, .. }) {
            self.unanswered_since = None;
        }
        let answers =
            self.answers.entry(witness).or_insert(Answers { count: 0, first_at: now, last_at: now });
        (answers.count, answers.last_at) = (answers.count + 1, now);
        if answers.count < 2 * ANSWERS_TO_CONVICT {
            (self.round_at, self.full_round_at) = (self.round_at.min(self.last_round_at + PROBE_GAP), now);
        }
    }

    /// A relay's own process has answered a dial, so the worker is not cut off.
    pub(crate) fn note_word(&mut self) {
        self.unanswered_since = None;
    }

    fn has_udp_answer(&self) -> bool {
        self.answers.keys().any(|(Witness::Link { tcp, .. } | Witness::Relay { tcp, .. })| !tcp)
    }

    fn has_been_asked(&self, witness: &Witness) -> bool {
        match witness {
            // It is a door too seldom to wait for a turn as well.
            Witness::Relay { key: None, .. } => false,
            Witness::Relay { tcp: true, .. } => self.has_knocked_by_tcp,
            _ => self.vain_rounds > 0,
        }
    }

    fn knock(&mut self, cx: &mut Context, witness: Witness, target: Target, tcp: bool, is_wary: bool) {
        let addresses = if let Target::Relay { addresses, .. } = &target { addresses.len() } else { 1 };
        cx.budget.pay_anyway(cx.now, addresses * KNOCK_BYTES[usize::from(tcp)]);
        let link = cx.new_link_id();
        let is_ring = tcp && is_wary;
        self.knocks.insert(link, Knock { witness, at: cx.now, target: target.clone(), is_ring });
        self.has_knocked_by_tcp |= tcp && key_of(&target).is_some();
        cx.out.push(if is_ring {
            Output::Ring { link, target }
        } else {
            Output::Knock { link, target, tcp }
        });
    }
}

pub(crate) fn probe(cx: &mut Context, link: LinkId) {
    cx.budget.pay_anyway(cx.now, PROBE_BYTES);
    cx.out.push(Output::Probe { link });
}
