//! Who writes to whom, so that no mailbox has more senders than the scenario's `correspondents`.

use std::collections::BTreeMap;

use rand::{
    RngExt,
    seq::{IteratorRandom, SliceRandom},
};

use super::{Mailbox, Plan, PlannedSend, traffic::DRAWS_MAX};

/// The most senders of one mailbox's backlog. Each is a client of its own in every worker process.
const LOADERS_MAX: usize = 32;

pub struct Correspondence {
    /// What each of the workers that were asked about sends.
    pub sends: BTreeMap<usize, Vec<PlannedSend>>,
    /// For every worker, those who write to them during the run.
    pub senders: Vec<Vec<usize>>,
    senders_max: usize,
}

impl Correspondence {
    /// A send to a mailbox that has all its correspondents passes to one of them in the same class, so that classes
    /// keep their rates and mailboxes their popularity. Failing that, it goes to another mailbox.
    pub fn new(plan: &Plan, is_wanted: impl Fn(usize) -> bool) -> Self {
        let (people, random) = (&plan.population, &mut plan.seed.random("correspondents", 0));
        let senders_max = plan.scenario.traffic.correspondents.unwrap_or(usize::MAX);
        let mut all =
            Self { sends: BTreeMap::new(), senders: vec![Vec::new(); people.workers.len()], senders_max };
        let mut workers = Vec::from_iter(0..people.workers.len());
        workers.shuffle(random);
        for worker in workers {
            for send in plan.sends(worker) {
                let (Mailbox::Worker(mut to), Some(recipients)) = (send.to, &people.recipients) else {
                    continue;
                };
                for _ in 0..DRAWS_MAX {
                    let senders = &mut all.senders[to];
                    // A backlog from one loader would take a round trip for each message.
                    let kept = people.class(to).backlog.min(LOADERS_MAX).min(senders_max.div_ceil(2));
                    let has_room = senders.len() + kept < senders_max;
                    let writer = if senders.last() == Some(&worker) {
                        Some(worker)
                    } else if has_room {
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

    /// How many loaders, counted from the first, write the backlog of `mailbox`.
    pub fn loaders(&self, plan: &Plan, mailbox: Mailbox) -> usize {
        let places = match mailbox {
            Mailbox::Worker(worker) => self.senders_max - self.senders[worker].len(),
            Mailbox::Group(_) => usize::MAX,
        };
        places.min(LOADERS_MAX).min(plan.backlog(mailbox).size_hint().0)
    }
}
