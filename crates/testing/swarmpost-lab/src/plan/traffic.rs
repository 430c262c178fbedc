//! Every message of a run: when it is due, who gets it and what it holds.

use rand::{RngExt, seq::IndexedRandom};
use swarmpost_base::Random;

use super::{Mailbox, Plan, Population};
use crate::scenario::{Body, Size, WeightedSize};

const RESEND_SECONDS_MAX: f64 = 60.0;
/// Draws before settling for a recipient who is the sender, or a poster who is offline.
pub(super) const DRAWS_MAX: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlannedSend {
    pub due: f64,
    pub to: Mailbox,
    pub body: Body,
    /// What a file's size must be within.
    pub size: Size,
    /// The size of a body that is no file.
    pub bytes: usize,
    /// Unique to the message. Its body is made from it.
    pub tag: [u8; 16],
    /// Only a text is ever marked so.
    pub is_urgent: bool,
    /// How long after its acknowledgment it is sent again.
    pub resend_after: Option<f64>,
}

/// A body, its size, and the share of such messages that is urgent.
type Kind = (Body, Size, f64);

impl PlannedSend {
    fn new(due: f64, to: Mailbox, (body, size, urgent): Kind, resend: f64, random: &mut Random) -> Self {
        let resend_after = random.random_bool(resend).then(|| RESEND_SECONDS_MAX * random.random::<f64>());
        let (bytes, tag): (_, [u8; 16]) = (size.draw(random), random.random());
        // It takes no draw of its own, so that marking some mail changes nothing else in a run.
        let is_urgent = f64::from(u16::from_le_bytes([tag[14], tag[15]])) < urgent * 65536.0;
        Self { due, to, body, size, bytes, tag, is_urgent, resend_after }
    }
}

/// The relative weight of the item at `rank`, counted from 0.
pub fn zipf_weight(rank: usize, skew: f64) -> f64 {
    (rank as f64 + 1.0).powf(-skew)
}

impl Plan {
    /// What `worker` would send to other workers, in order, if every mailbox took mail from anyone.
    pub fn sends(&self, worker: usize) -> Vec<PlannedSend> {
        let people = &self.population;
        let (class, random) = (people.class(worker), &mut self.seed.random("sends", worker));
        let sizes = class.sizes.as_ref().unwrap_or(&self.scenario.traffic.sizes);
        let Some(recipients) = &people.recipients else { return Vec::new() };
        // Arrivals at the highest rate, thinned to the rate of the moment, are Poisson at that rate.
        let edges = people.bursts.iter().flat_map(|&(start, end, _)| [start, end]);
        let peak = edges.map(|edge| people.burst_factor(edge)).fold(1.0, f64::max);
        let mut sends = Vec::new();
        for due in people.arrivals(people.workers[worker].sends_per_second * peak, random) {
            if random.random::<f64>() * peak < people.burst_factor(due) {
                let to = (0..DRAWS_MAX)
                    .map(|_| random.sample(recipients))
                    .find(|&to| to != worker)
                    .unwrap_or(worker);
                sends.push(PlannedSend::new(
                    due,
                    Mailbox::Worker(to),
                    draw_size(sizes, random),
                    class.resend,
                    random,
                ));
            }
        }
        sends
    }

    /// The posts to `group` with their writers, who are members that are online at the time if any can be found.
    pub fn posts(&self, group: usize) -> Vec<(usize, PlannedSend)> {
        let people = &self.population;
        let (planned, random) = (&people.groups[group], &mut self.seed.random("posts", group));
        let post = |due| {
            let is_online = |&member: &usize| {
                people.spells(member).iter().any(|spell| (spell.start..spell.end).contains(&due))
            };
            let mut drawn = (0..DRAWS_MAX).filter_map(|_| planned.writers().choose(random).copied());
            let writer = drawn.find(is_online).unwrap_or(planned.members[0]);
            (
                writer,
                PlannedSend::new(
                    due,
                    Mailbox::Group(group),
                    (planned.spec.body, planned.spec.bytes, planned.spec.urgent),
                    people.class(writer).resend,
                    random,
                ),
            )
        };
        people
            .arrivals(planned.spec.posts_per_second, &mut self.seed.random("post times", group))
            .into_iter()
            .map(post)
            .collect()
    }

    /// What waits in `mailbox` before the run.
    pub fn backlog(&self, mailbox: Mailbox) -> impl ExactSizeIterator<Item = PlannedSend> {
        let (count, mut random) = match mailbox {
            Mailbox::Worker(worker) => {
                (self.population.class(worker).backlog, self.seed.random("backlog", worker))
            }
            Mailbox::Group(group) => {
                (self.population.groups[group].spec.backlog, self.seed.random("group backlog", group))
            }
        };
        (0..count).map(move |_| {
            let size = match mailbox {
                Mailbox::Worker(_) => draw_size(&self.scenario.traffic.sizes, &mut random),
                Mailbox::Group(group) => {
                    let spec = self.population.groups[group].spec;
                    (spec.body, spec.bytes, spec.urgent)
                }
            };
            PlannedSend::new(0.0, mailbox, size, 0.0, &mut random)
        })
    }
}

impl Population {
    /// Messages a second that are expected to enter or leave `mailbox`, its backlog spread over the run.
    pub fn heat(&self, mailbox: Mailbox) -> f64 {
        let (rate, backlog, readers) = match mailbox {
            Mailbox::Worker(worker) => {
                let total: f64 = self.classes.iter().map(|class| class.sends_per_second).sum();
                (total * self.workers[worker].share, self.class(worker).backlog, 1)
            }
            Mailbox::Group(group) => {
                let spec = self.groups[group].spec;
                (spec.posts_per_second, spec.backlog, spec.members)
            }
        };
        rate + (rate + backlog as f64 / self.duration) * readers as f64
    }

    fn burst_factor(&self, at: f64) -> f64 {
        let active = self.bursts.iter().filter(|&&(start, end, _)| (start..end).contains(&at));
        active.map(|&(_, _, times)| times).product()
    }

    fn arrivals(&self, per_second: f64, random: &mut Random) -> Vec<f64> {
        std::iter::successors(Some(-self.warmup), |last| {
            Some(last - (1.0 - random.random::<f64>()).ln() / per_second)
        })
        .skip(1)
        .take_while(|&due| due < self.duration)
        .collect()
    }
}

fn draw_size(sizes: &[WeightedSize], random: &mut Random) -> Kind {
    let size = sizes.choose_weighted(random, |size| size.weight).expect("the weights were validated");
    (size.body, size.bytes, size.urgent)
}
