//! Who the workers and groups are, and when each worker is online.

use std::sync::OnceLock;

use rand::{
    RngExt,
    distr::weighted::WeightedIndex,
    seq::{SliceRandom, index},
};
use swarmpost_base::MailboxId;
use swarmpost_client::social::testing::team_nonce;
use swarmpost_envelope::{Destination, Identity};
use swarmpost_group::{Charter, POSTERS_MAX};
use swarmpost_staff::ALL_STAFF;

use super::{Seed, zipf_weight};
use crate::scenario::{Class, GroupSpec, Role, Scenario};

/// Workers who are there from the start connect within this long, or within half the warm-up.
const ARRIVAL_SECONDS_MAX: f64 = 10.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Mailbox {
    Worker(usize),
    Group(usize),
}

pub struct Population {
    pub workers: Vec<PlannedWorker>,
    pub groups: Vec<PlannedGroup>,
    /// `None` if nobody is ever written to.
    pub(super) recipients: Option<WeightedIndex<f64>>,
    /// Start, end and factor.
    pub(super) bursts: Vec<(f64, f64, f64)>,
    pub(super) classes: Vec<Class>,
    pub(super) seed: Seed,
    pub(super) warmup: f64,
    pub(super) duration: f64,
    ids: OnceLock<Vec<(Mailbox, MailboxId)>>,
}

pub struct PlannedWorker {
    class: usize,
    pub(super) sends_per_second: f64,
    /// The chance that a send is for this worker.
    pub(super) share: f64,
    pub groups: Vec<usize>,
}

pub struct PlannedGroup {
    pub spec: GroupSpec,
    pub members: Vec<usize>,
}

impl PlannedGroup {
    /// The members who may post.
    pub fn writers(&self) -> &[usize] {
        let most = if self.spec.role == Some(Role::AllStaff) { POSTERS_MAX } else { usize::MAX };
        &self.members[..self.members.len().min(most)]
    }
}

/// A member of a group who is no worker.
#[derive(Clone, Copy)]
pub enum Bystander {
    Leaver(usize),
    Joiner(usize),
    Other(usize),
    /// Reads a registrar's group afresh at the end.
    Auditor,
}

/// One stretch online. The last may have no end.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Spell {
    pub start: f64,
    pub end: f64,
}

impl Population {
    pub(super) fn new(scenario: &Scenario, seed: Seed, warmup: f64, duration: f64) -> Self {
        let traffic = &scenario.traffic;
        let mut workers = Vec::new();
        for (place, class) in scenario.workers.iter().enumerate() {
            let total: f64 = (0..class.count).map(|rank| zipf_weight(rank, traffic.sender_zipf)).sum();
            workers.extend((0..class.count).map(|rank| PlannedWorker {
                class: place,
                sends_per_second: class.sends_per_second * zipf_weight(rank, traffic.sender_zipf) / total,
                share: class.popularity,
                groups: Vec::new(),
            }));
        }

        let mut ranks: Vec<usize> = (0..workers.len()).collect();
        ranks.shuffle(&mut seed.random("popularity", 0));
        for (worker, rank) in workers.iter_mut().zip(ranks) {
            worker.share *= zipf_weight(rank, traffic.recipient_zipf);
        }
        let total = workers.iter().map(|worker| worker.share).sum::<f64>().max(f64::MIN_POSITIVE);
        workers.iter_mut().for_each(|worker| worker.share /= total);
        let recipients = WeightedIndex::new(workers.iter().map(|worker| worker.share)).ok();

        let mut groups = Vec::new();
        for &spec in scenario.groups.iter().flat_map(|spec| std::iter::repeat_n(spec, spec.count)) {
            let members =
                index::sample(&mut seed.random("members", groups.len()), workers.len(), spec.members)
                    .into_vec();
            members.iter().for_each(|&member| workers[member].groups.push(groups.len()));
            groups.push(PlannedGroup { spec, members });
        }

        let random = &mut seed.random("bursts", 0);
        let bursts = traffic.bursts.iter().map(|burst| {
            let start = burst.at.draw(random);
            (start, start + burst.length.draw(random), burst.times)
        });
        Self {
            workers,
            groups,
            recipients,
            bursts: bursts.collect(),
            classes: scenario.workers.clone(),
            seed,
            warmup,
            duration,
            ids: OnceLock::new(),
        }
    }

    pub fn class(&self, worker: usize) -> &Class {
        &self.classes[self.workers[worker].class]
    }

    pub fn mailboxes(&self) -> impl Iterator<Item = Mailbox> + use<> {
        (0..self.workers.len()).map(Mailbox::Worker).chain((0..self.groups.len()).map(Mailbox::Group))
    }

    /// What the history calls someone. Those numbered past the workers only ever write backlogs.
    pub fn name(&self, person: usize) -> String {
        if person < self.workers.len() { format!("w{person}") } else { format!("outsider-{person}") }
    }

    pub fn identity(&self, person: usize) -> Identity {
        Identity::from_seed(self.seed.bytes("worker", person))
    }

    /// A group's only admin, who is no worker.
    pub fn founder(&self, group: usize) -> Identity {
        match self.groups[group].spec.role {
            Some(_) => self.registrar(),
            None => Identity::from_seed(self.seed.bytes("founder", group)),
        }
    }

    pub fn registrar(&self) -> Identity {
        Identity::from_seed(self.seed.bytes("registrar", 0))
    }

    /// If there is one, every worker is on the staff.
    pub fn all_staff(&self) -> Option<usize> {
        self.groups.iter().position(|group| group.spec.role == Some(Role::AllStaff))
    }

    pub fn bystander(&self, group: usize, which: Bystander) -> Identity {
        let (kind, number) = match which {
            Bystander::Leaver(number) => ("leaver", number),
            Bystander::Joiner(number) => ("joiner", number),
            Bystander::Other(number) => ("other member", number),
            Bystander::Auditor => ("auditor", 0),
        };
        Identity::from_seed(self.seed.bytes(kind, group * swarmpost_group::MEMBERS_MAX + number))
    }

    pub fn group_name(&self, group: usize) -> String {
        match self.groups[group].spec.role {
            Some(Role::AllStaff) => ALL_STAFF.to_owned(),
            _ => format!("group {group}"),
        }
    }

    pub fn charter(&self, group: usize) -> Charter {
        let nonce = self.groups[group].spec.role.map_or([0; 16], |_| team_nonce(&self.group_name(group)));
        Charter::new(&self.founder(group), nonce)
    }

    pub fn destination(&self, mailbox: Mailbox) -> Destination {
        match mailbox {
            Mailbox::Worker(worker) => Destination::Person(self.identity(worker).address()),
            Mailbox::Group(group) => Destination::Members(self.charter(group).conversation()),
        }
    }

    pub fn mailbox_id(&self, mailbox: Mailbox) -> MailboxId {
        match mailbox {
            Mailbox::Worker(worker) => self.identity(worker).mailbox(),
            Mailbox::Group(group) => self.charter(group).mailbox,
        }
    }

    /// Every mailbox with its key. A fleet's take seconds to derive, so they are kept.
    pub fn mailbox_ids(&self) -> &[(Mailbox, MailboxId)] {
        self.ids.get_or_init(|| self.mailboxes().map(|mailbox| (mailbox, self.mailbox_id(mailbox))).collect())
    }

    /// The spells that start before the run's end, in order.
    pub fn spells(&self, worker: usize) -> Vec<Spell> {
        let class = self.class(worker);
        let random = &mut self.seed.random("spells", worker);
        let mut start = match class.wake_at {
            Some(at) => {
                at.draw(&mut self.seed.random("wake", self.workers[worker].class)) + random.random::<f64>()
            }
            None => (self.warmup / 2.0).min(ARRIVAL_SECONDS_MAX) * random.random::<f64>() - self.warmup,
        };
        let mut length = class.online.map_or(f64::INFINITY, |online| online.length.draw(random));
        if let (Some(online), None) = (class.online, class.wake_at) {
            // Each starts at its own point in the cycle, or the class would come and go as one.
            let phase = (length + online.away.draw(random)) * random.random::<f64>();
            if phase < length { length -= phase } else { start += phase - length }
        }
        let mut spells = Vec::new();
        while start < self.duration {
            spells.push(Spell { start, end: start + length });
            let Some(online) = class.online else { break };
            start += length + online.away.draw(random);
            length = online.length.draw(random);
        }
        spells
    }

    /// When the worker's client is dropped and reopened.
    pub fn crashes(&self, worker: usize) -> Vec<f64> {
        let Some(every) = self.class(worker).crash_every else { return Vec::new() };
        let mut random = self.seed.random("crashes", worker);
        std::iter::successors(Some(-self.warmup), |last| Some(last + every.draw(&mut random)))
            .skip(1)
            .take_while(|&at| at < self.duration)
            .collect()
    }
}
