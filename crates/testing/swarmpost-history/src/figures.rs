//! The waits and costs in a report. `docs/testing/histories.md` defines each.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use serde::Serialize;

use crate::Spread;
use crate::check::followers::{Push, pushes};
use crate::history::{FailedFetch, History, Mailbox, Name, Send, Spell, TEXT_BYTES_MAX, Worker};
use crate::record::{Run, SendResult};

/// The largest message whose send wait counts.
const SMALL_BYTES_MAX: u64 = 1000;
/// A swarm with fewer waits than this has no meaningful p99, unless every swarm has so few.
const SWARM_WAITS_MIN: usize = 100;
/// How many of the messages that were acknowledged last count as the newest.
const NEWEST_MESSAGES: usize = 50;
const PERIOD_SECONDS: f64 = 10.0;
/// A queued send falls due when its worker comes online, which two records may time this far apart.
const SAME_MOMENT_SECONDS: f64 = 0.002;

/// Everything measured.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    /// By class of worker.
    pub classes: BTreeMap<String, ClassFigures>,
    /// Sends that fell due in the measured time.
    pub sends: u64,
    /// Those of them that were acknowledged.
    pub acknowledged: u64,
    /// Onions for each of those.
    pub attempts_per_acknowledged: f64,
    /// The share of pages and failures, in the measured time, that were failures. Pushed pages are left out.
    pub failed_fetch_share: f64,
    /// Those failures, by cause.
    pub fetch_failures: BTreeMap<String, u64>,
    /// For each swarm, the longest stretch in which requests were made and none succeeded.
    pub longest_outage_seconds: BTreeMap<String, f64>,
    /// The same, counting only sends.
    pub longest_acknowledgment_gap_seconds: BTreeMap<String, f64>,
}

/// One class's figures.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ClassFigures {
    /// Waits in seconds, and multiples of a floor, by name.
    pub waits: BTreeMap<&'static str, Spread>,
    /// The same for the swarm with the worst p99.
    pub worst_swarm: BTreeMap<&'static str, (String, Spread)>,
    /// For each ten seconds, the send wait to swarms that hold no group.
    pub send_wait_by_period: Vec<Option<Spread>>,
    /// Onions for each acknowledged send.
    pub attempts_per_acknowledged: Option<f64>,
    /// Bytes on the link for each plaintext byte sent or received.
    pub wire_bytes_per_byte: Option<f64>,
    /// Bytes for an hour online with nothing to send or receive.
    pub idle_bytes_per_hour: Option<f64>,
    /// Packets towards the guards in each spell online.
    pub packets_up_per_spell: Option<f64>,
    /// The same from the guards.
    pub packets_down_per_spell: Option<f64>,
    /// How many spells those are the means of, and their standard deviations.
    #[serde(skip)]
    pub(crate) packets_scatter: (f64, [f64; 2]),
}

#[derive(Default)]
struct Samples {
    /// Each with the swarm that it is counted under.
    waits: BTreeMap<&'static str, Vec<(Option<Name>, f64)>>,
    by_period: Vec<Vec<f64>>,
    attempts: Ratio,
    wire: Ratio,
    idle: Ratio,
    packets: [Ratio; 2],
    packets_squared: [Ratio; 2],
}

impl Samples {
    fn wait(&mut self, name: &'static str, swarm: Option<Name>, value: f64) {
        self.waits.entry(name).or_default().push((swarm, value));
    }
}

#[derive(Default)]
struct Ratio(f64, f64);

impl Ratio {
    fn add(&mut self, above: f64, below: f64) {
        (self.0, self.1) = (self.0 + above, self.1 + below);
    }

    fn value(&self) -> Option<f64> {
        (self.1 > 0.0).then(|| self.0 / self.1)
    }
}

/// One worker's share of the history.
#[derive(Default)]
struct Activity<'a> {
    sends: Vec<&'a Send>,
    reads: BTreeSet<Name>,
    /// When each message of each mailbox was stored.
    delivered: HashMap<(Name, Name), f64>,
    /// The same for those with a `show` line.
    shown: HashMap<(Name, Name), f64>,
    /// And with a `legible` line.
    legible: HashMap<(Name, Name), f64>,
}

impl Activity<'_> {
    fn shown_at(&self, message: (Name, Name)) -> f64 {
        let times = [&self.shown, &self.delivered].map(|times| times.get(&message));
        times.into_iter().flatten().copied().fold(f64::INFINITY, f64::min)
    }
}

/// A message that waited for a worker who came online.
struct Waiting {
    mailbox: Name,
    bytes: u64,
    acked: f64,
    shown: f64,
    legible: f64,
    delivered: f64,
}

struct Measurer<'a> {
    history: &'a History,
    run: &'a Run,
    classes: BTreeMap<Name, Samples>,
}

impl Figures {
    pub(crate) fn of(history: &History, run: &Run) -> Self {
        let mut figures = Self::default();
        let mut measurer = Measurer { history, run, classes: BTreeMap::new() };
        measurer.sends(&mut figures);
        measurer.availability(&mut figures);
        measurer.follower_waits();
        for (client, activity) in activities(history) {
            let (Some(worker), Some(spells)) = (history.workers.get(&client), history.spells.get(&client))
            else {
                continue;
            };
            measurer.catch_ups(worker, spells, &activity);
            measurer.delivery_waits(worker, spells, &activity);
            measurer.link_bytes(worker, spells, &activity);
        }
        for (class, samples) in measurer.classes {
            figures.classes.insert(history.names.text(class).into(), summarize(history, samples));
        }
        figures
    }
}

fn activities(history: &History) -> HashMap<Name, Activity<'_>> {
    let mut all: HashMap<Name, Activity<'_>> = HashMap::new();
    for (&client, worker) in &history.workers {
        all.entry(client).or_default().reads.insert(worker.mailbox);
    }
    for (&name, mailbox) in &history.mailboxes {
        for send in mailbox.sends.iter().filter(|send| !send.backlog) {
            all.entry(send.client).and_modify(|activity| activity.sends.push(send));
        }
        for page in &mailbox.pages {
            all.entry(page.client).and_modify(|activity| activity.reads.extend([name]));
        }
        for sketch in &mailbox.sketches {
            all.entry(sketch.client)
                .and_modify(|activity| activity.legible.extend([((name, sketch.id), sketch.end)]));
        }
        for showing in &mailbox.showings {
            all.entry(showing.client)
                .and_modify(|activity| activity.shown.extend([((name, showing.id), showing.end)]));
        }
        for delivery in &mailbox.deliveries {
            all.entry(delivery.client)
                .and_modify(|activity| activity.delivered.extend([((name, delivery.id), delivery.end)]));
        }
        for arrival in &mailbox.arrivals {
            all.entry(arrival.client).and_modify(|activity| {
                let end = activity.delivered.entry((name, arrival.id)).or_insert(arrival.end);
                *end = end.min(arrival.end);
            });
        }
    }
    all
}

fn acknowledged_at(send: &Send) -> f64 {
    if send.result == SendResult::Acked { send.end } else { f64::INFINITY }
}

impl Measurer<'_> {
    fn measured(&self, time: f64) -> bool {
        (self.run.measure_from..self.run.measure_to).contains(&time)
    }

    fn sends(&mut self, figures: &mut Figures) {
        let own: HashSet<Name> = self.history.workers.values().map(|worker| worker.mailbox).collect();
        let groups = self.history.mailboxes.iter().filter(|(name, _)| !own.contains(name));
        let group_swarms: HashSet<Name> = groups.filter_map(|(_, mailbox)| mailbox.swarm).collect();
        let mut attempts = Ratio::default();
        for mailbox in self.history.mailboxes.values() {
            for send in &mailbox.sends {
                let Some(worker) = self.history.workers.get(&send.client) else { continue };
                if send.backlog || !self.measured(send.due) {
                    continue;
                }
                let samples = self.classes.entry(worker.class).or_default();
                let acked = send.result == SendResult::Acked;
                figures.sends += 1;
                figures.acknowledged += u64::from(acked);
                for ratio in [&mut attempts, &mut samples.attempts] {
                    ratio.add(send.attempts.into(), acked.into());
                }
                if send.bytes > SMALL_BYTES_MAX {
                    continue;
                }
                let wait = acknowledged_at(send) - send.due;
                samples.wait("send_wait", mailbox.swarm, wait);
                if mailbox.moving.iter().any(|&(from, to)| (from..=to).contains(&send.due)) {
                    samples.wait("send_wait_while_moving", mailbox.swarm, wait);
                }
                if !mailbox.swarm.is_some_and(|swarm| group_swarms.contains(&swarm)) {
                    let period = ((send.due - self.run.measure_from) / PERIOD_SECONDS) as usize;
                    samples.by_period.resize_with(samples.by_period.len().max(period + 1), Vec::new);
                    samples.by_period[period].push(wait);
                }
            }
        }
        figures.attempts_per_acknowledged = attempts.value().unwrap_or_default();
    }

    fn availability(&self, figures: &mut Figures) {
        let names = &self.history.names;
        let mut swarms: BTreeMap<&str, Vec<&Mailbox>> = BTreeMap::new();
        for mailbox in self.history.mailboxes.values() {
            swarms
                .entry(mailbox.swarm.map_or("unplaced", |swarm| names.text(swarm)))
                .or_default()
                .push(mailbox);
        }
        let mut failed = Ratio::default();
        for (swarm, mailboxes) in swarms {
            let sends = mailboxes.iter().flat_map(|mailbox| &mailbox.sends).filter(|send| !send.backlog);
            let mut requests: Vec<_> =
                sends.map(|send| (send.start.max(send.due), acknowledged_at(send))).collect();
            figures.longest_acknowledgment_gap_seconds.insert(swarm.into(), self.longest_outage(&requests));
            for mailbox in mailboxes {
                for page in mailbox.pages.iter().filter(|page| !page.push && self.measured(page.start)) {
                    requests.push((page.start, page.end));
                    failed.add(0.0, 1.0);
                }
                for &FailedFetch { start, cause, .. } in
                    mailbox.failures.iter().filter(|it| self.measured(it.start))
                {
                    requests.push((start, f64::INFINITY));
                    failed.add(1.0, 1.0);
                    *figures.fetch_failures.entry(names.text(cause).into()).or_default() += 1;
                }
            }
            figures.longest_outage_seconds.insert(swarm.into(), self.longest_outage(&requests));
        }
        figures.failed_fetch_share = failed.value().unwrap_or_default();
    }

    /// The longest time from the start of a request until it or any other succeeded.
    fn longest_outage(&self, requests: &[(f64, f64)]) -> f64 {
        let mut successes: Vec<f64> =
            requests.iter().map(|&(_, end)| end).filter(|end| end.is_finite()).collect();
        successes.sort_unstable_by(f64::total_cmp);
        let next_success = |start| successes.get(successes.partition_point(|&end| end < start)).copied();
        let starts = requests.iter().map(|&(start, _)| start).filter(|&start| self.measured(start));
        starts.map(|start| next_success(start).unwrap_or(self.run.measure_to) - start).fold(0.0, f64::max)
    }

    fn catch_ups(&mut self, worker: &Worker, spells: &[Spell], activity: &Activity<'_>) {
        let swarm = self.history.mailboxes.get(&worker.mailbox).and_then(|mailbox| mailbox.swarm);
        for spell in spells {
            let start = spell.start;
            if !self.measured(start) {
                continue;
            }
            // Each is a size and the time that it was done.
            let queued = activity.sends.iter().filter(|send| send.due <= start + SAME_MOMENT_SECONDS);
            let queued: Vec<_> = queued
                .map(|send| (send.bytes, acknowledged_at(send)))
                .filter(|&(_, end)| end > start)
                .collect();
            let mut waiting = self.waiting(start, activity);
            let downloads: Vec<_> =
                waiting.iter().map(|message| (message.bytes, message.delivered)).collect();
            let caught_up = queued.iter().chain(&downloads).map(|&(_, end)| end).fold(start, f64::max);
            self.waits_meanwhile(worker, swarm, start..caught_up.min(spell.end), activity);

            waiting.sort_unstable_by(|a, b| b.acked.total_cmp(&a.acked));
            let newest =
                waiting.iter().filter(|message| message.mailbox == worker.mailbox).take(NEWEST_MESSAGES);
            let samples = self.classes.entry(worker.class).or_default();
            for (name, messages) in
                [("newest", Vec::from_iter(newest)), ("overview", Vec::from_iter(&waiting))]
            {
                if let Some(shown) = messages.iter().map(|message| message.shown).max_by(f64::total_cmp) {
                    samples.wait(name, swarm, (shown - start).max(0.0));
                }
            }
            let legible =
                waiting.iter().map(|message| message.legible).chain(queued.iter().map(|&(_, end)| end));
            if let Some(end) = legible.max_by(f64::total_cmp) {
                samples.wait("legible", swarm, (end - start).max(0.0));
            }
            for (seconds, multiple, bytes_max) in [
                ("catch_up", "catch_up_times_floor", u64::MAX),
                ("text_catch_up", "text_catch_up_times_floor", TEXT_BYTES_MAX),
            ] {
                let counted = |work: &[(u64, f64)]| -> Vec<_> {
                    work.iter().copied().filter(|&(bytes, _)| bytes <= bytes_max).collect()
                };
                let (up, down) = (counted(&queued), counted(&downloads));
                let Some(end) = up.iter().chain(&down).map(|&(_, end)| end).max_by(f64::total_cmp) else {
                    continue;
                };
                let floor = transfer_seconds(&up, worker.up_kbit)
                    .max(transfer_seconds(&down, worker.down_kbit))
                    + 2.0 * worker.rtt
                    + 0.5;
                let samples = self.classes.entry(worker.class).or_default();
                samples.wait(seconds, swarm, end - start);
                samples.wait(multiple, swarm, (end - start) / floor);
            }
        }
    }

    /// What had been acknowledged for a worker, and not delivered, when it came online at `start`.
    fn waiting(&self, start: f64, activity: &Activity<'_>) -> Vec<Waiting> {
        let mut waiting = Vec::new();
        for (&name, mailbox) in
            activity.reads.iter().filter_map(|name| self.history.mailboxes.get_key_value(name))
        {
            for (&id, message) in &mailbox.messages {
                let Some(acked) = message.acked.filter(|&at| at <= start) else { continue };
                let expired = message.start + self.run.retention <= self.run.measure_to;
                let stored =
                    activity.delivered.get(&(name, id)).copied().or((!expired).then_some(f64::INFINITY));
                let was_waiting = |&end: &f64| end > start && !self.came_by_resend(mailbox, id, start, end);
                waiting.extend(stored.filter(was_waiting).map(|delivered| Waiting {
                    mailbox: name,
                    bytes: message.bytes,
                    acked,
                    shown: activity.shown_at((name, id)),
                    legible: activity.legible.get(&(name, id)).map_or(delivered, |at| at.min(delivered)),
                    delivered,
                }));
            }
        }
        waiting
    }

    /// The waits of small messages from and to a worker while it was catching up.
    fn waits_meanwhile(
        &mut self,
        worker: &Worker,
        swarm: Option<Name>,
        during: Range<f64>,
        activity: &Activity<'_>,
    ) {
        let samples = self.classes.entry(worker.class).or_default();
        let was_written = |due: f64| due > during.start + SAME_MOMENT_SECONDS && during.contains(&due);
        for send in
            activity.sends.iter().filter(|send| send.bytes <= SMALL_BYTES_MAX && was_written(send.due))
        {
            samples.wait("send_wait_while_catching_up", swarm, acknowledged_at(send) - send.due);
        }
        let Some(mailbox) = self.history.mailboxes.get(&worker.mailbox).filter(|_| !worker.polls) else {
            return;
        };
        for (&id, message) in mailbox.messages.iter().filter(|(_, message)| message.bytes <= SMALL_BYTES_MAX)
        {
            if let Some(acked) = message.acked.filter(|acked| during.contains(acked)) {
                // A push can be quicker than the sender's acknowledgment.
                samples.wait("live_wait", swarm, (activity.shown_at((worker.mailbox, id)) - acked).max(0.0));
            }
        }
    }

    /// Whether a message had expired by `online`, and was sent anew between then and its delivery.
    fn came_by_resend(&self, mailbox: &Mailbox, id: Name, online: f64, delivered: f64) -> bool {
        let (message, retention) = (&mailbox.messages[&id], self.run.retention);
        let has_expired = |stored: f64| stored + retention <= online;
        // A resend within the first life is a duplicate, and does not lengthen it.
        let may_renew = |send: &&Send| {
            send.id == id && send.result != SendResult::Refused && send.end >= message.start + retention
        };
        let renewals = || mailbox.sends.iter().filter(may_renew);
        delivered.is_finite()
            && message.acked.is_some_and(has_expired)
            && renewals().all(|send| send.end > online || has_expired(send.end))
            && renewals().any(|send| send.end > online && send.start < delivered)
    }

    fn delivery_waits(&mut self, worker: &Worker, spells: &[Spell], activity: &Activity<'_>) {
        for (&(name, id), &end) in &activity.delivered {
            let mailbox = &self.history.mailboxes[&name];
            let Some(message) = mailbox.messages.get(&id) else { continue };
            let online = spells.iter().any(|spell| spell.start <= message.due && end <= spell.end);
            if message.backlog || !self.measured(message.due) || !online {
                continue;
            }
            let samples = self.classes.entry(worker.class).or_default();
            let wait = end - message.due;
            if name != worker.mailbox {
                samples.wait("group_delivery_wait", mailbox.swarm, wait);
                continue;
            }
            samples.wait("delivery_wait", mailbox.swarm, wait);
            if self.history.workers.get(&message.client).is_some_and(|sender| sender.class == worker.class) {
                samples.wait("delivery_wait_within_class", mailbox.swarm, wait);
            }
        }
    }

    fn follower_waits(&mut self) {
        for Push { worker, mailbox: (_, mailbox), acked, shown, left, .. } in pushes(self.history, self.run) {
            if shown <= left {
                // A push can be quicker than the sender's acknowledgment.
                let wait = (shown - acked).max(0.0);
                self.classes.entry(worker.class).or_default().wait("follower_wait", mailbox.swarm, wait);
            }
        }
    }

    fn link_bytes(&mut self, worker: &Worker, spells: &[Spell], activity: &Activity<'_>) {
        let size = |(name, id): &(Name, Name)| {
            self.history.mailboxes[name].messages.get(id).map_or(0, |message| message.bytes)
        };
        let received = activity.delivered.iter().map(|(message, &end)| (size(message), end));
        let carried: Vec<_> =
            activity.sends.iter().map(|send| (send.bytes, send.end)).chain(received).collect();
        let samples = self.classes.entry(worker.class).or_default();
        for spell in spells {
            let plaintext: u64 = carried
                .iter()
                .filter(|(_, end)| (spell.start..=spell.end).contains(end))
                .map(|(bytes, _)| bytes)
                .sum();
            samples.wire.add(spell.bytes as f64, plaintext as f64);
            for (way, packets) in spell.packets.into_iter().flatten().enumerate() {
                samples.packets[way].add(packets as f64, 1.0);
                samples.packets_squared[way].add((packets as f64).powi(2), 1.0);
            }
            if let (0, Some((since, bytes))) = (plaintext, spell.settled) {
                samples.idle.add(spell.bytes.saturating_sub(bytes) as f64, (spell.end - since) / 3600.0);
            }
        }
    }
}

/// A rate of zero is unlimited.
fn transfer_seconds(work: &[(u64, f64)], kbit: f64) -> f64 {
    let bytes: u64 = work.iter().map(|&(bytes, _)| bytes).sum();
    if kbit > 0.0 { bytes as f64 * 8.0 / (kbit * 1000.0) } else { 0.0 }
}

fn summarize(history: &History, samples: Samples) -> ClassFigures {
    let deviations = [0, 1].map(|way| {
        let means = samples.packets[way].value().zip(samples.packets_squared[way].value());
        means.map_or(0.0, |(mean, square)| (square - mean * mean).max(0.0).sqrt())
    });
    let mut figures = ClassFigures {
        packets_scatter: (samples.packets[0].1, deviations),
        send_wait_by_period: samples.by_period.into_iter().map(Spread::of).collect(),
        attempts_per_acknowledged: samples.attempts.value(),
        wire_bytes_per_byte: samples.wire.value(),
        idle_bytes_per_hour: samples.idle.value(),
        packets_up_per_spell: samples.packets[0].value(),
        packets_down_per_spell: samples.packets[1].value(),
        ..ClassFigures::default()
    };
    for (name, waits) in samples.waits {
        figures.waits.extend(Spread::of(waits.iter().map(|&(_, wait)| wait)).map(|spread| (name, spread)));
        let mut swarms: BTreeMap<Name, Vec<f64>> = BTreeMap::new();
        for (swarm, wait) in waits.into_iter().filter_map(|(swarm, wait)| Some((swarm?, wait))) {
            swarms.entry(swarm).or_default().push(wait);
        }
        let spreads = swarms
            .into_iter()
            .filter_map(|(swarm, waits)| Some((history.names.text(swarm).to_owned(), Spread::of(waits)?)));
        let meaningful = |spread: &Spread| spread.count >= SWARM_WAITS_MIN;
        let worst =
            spreads.max_by(|(_, a), (_, b)| meaningful(a).cmp(&meaningful(b)).then(a.p99.total_cmp(&b.p99)));
        figures.worst_swarm.extend(worst.map(|worst| (name, worst)));
    }
    figures
}
