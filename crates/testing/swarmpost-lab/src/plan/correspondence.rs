//! Who writes to whom, so that no mailbox has more senders than the scenario's `correspondents`.

use std::collections::BTreeMap;

use rand::{
    RngExt,
    seq::{IteratorRandom, SliceRandom, index},
};

use super::{Mailbox, Plan, PlannedSend, traffic::DRAWS_MAX};

/// How many senders a backlog has, unless `correspondents` says.
const BACKLOG_SENDERS: usize = 32;

pub struct Correspondence {
    /// What each of the workers that were asked about sends.
    pub sends: BTreeMap<usize, Vec<PlannedSend>>,
    /// For every worker, those who write to them during the run.
    pub senders: Vec<Vec<usize>>,
}

impl Correspondence {
    /// A send to a mailbox that has all its correspondents passes to one of them in the same class, so that classes
    /// keep their rates and mailboxes their popularity. Failing that, it goes to another mailbox.
    pub fn new(plan: &Plan, is_wanted: impl Fn(usize) -> bool) -> Self {
        let (people, random) = (&plan.population, &mut plan.seed.random("correspondents", 0));
        let senders_max = plan.scenario.traffic.correspondents.unwrap_or(usize::MAX);
        let mut all = Self { sends: BTreeMap::new(), senders: vec![Vec::new(); people.workers.len()] };
        let mut workers = Vec::from_iter(0..people.workers.len());
        workers.shuffle(random);
        for worker in workers {
            for send in plan.sends(worker) {
                let (Mailbox::Worker(mut to), Some(recipients)) = (send.to, &people.recipients) else {
                    continue;
                };
                for _ in 0..DRAWS_MAX {
                    let senders = &mut all.senders[to];
                    let writer = if senders.last() == Some(&worker) {
                        Some(worker)
                    } else if senders.len() < senders_max {
                        senders.push(worker);
                        Some(worker)
                    } else {
                        let is_alike = |&other: &usize| people.class(other).name == people.class(worker).name;
                        senders.iter().copied().filter(is_alike).choose(random)
                    };
                    if let Some(writer) = writer {
                        if is_wanted(writer) {
                            all.sends
                                .entry(writer)
                                .or_default()
                                .push(PlannedSend { to: Mailbox::Worker(to), ..send });
                        }
                        break;
                    }
                    to = random.sample(recipients);
                }
            }
        }
        all
    }

    /// Who wrote the backlog of `mailbox`. A worker's is from those who write to them during the run, and others.
    pub fn backlog_senders(&self, plan: &Plan, mailbox: Mailbox) -> Vec<usize> {
        let people = &plan.population;
        let count =
            plan.scenario.traffic.correspondents.unwrap_or(BACKLOG_SENDERS).min(plan.backlog(mailbox).len());
        match mailbox {
            Mailbox::Group(group) => people.groups[group].writers().iter().copied().take(count).collect(),
            Mailbox::Worker(worker) => {
                let (known, random) =
                    (&self.senders[worker], &mut plan.seed.random("backlog senders", worker));
                let others =
                    index::sample(random, people.workers.len().max(count + 1), count + 1).into_iter();
                let others = others.filter(|other| *other != worker && !known.contains(other));
                known.iter().copied().chain(others).take(count).collect()
            }
        }
    }
}
