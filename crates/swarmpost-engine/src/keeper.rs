//! Makes the requests that keep groups in order: records, the worker's list of groups, and notices.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::Moment;
use swarmpost_mail::social::{Task, TaskName, Urgency};
use swarmpost_mail::{Result, Tx};
use swarmpost_wire::mail::{Op, Refusal, Reply};
use swarmpost_wire::record::RecordPage;

use crate::exchange::{Exchange, Heard};
use crate::network::{Ask, Network};
use crate::paths::Aim;
use crate::requests::{Class, Owner, Report};
use crate::retry::{Failure, Retry};

/// Few enough that a person's mail never finds much ahead of it on the link.
const NOTICES_OPEN_MAX: usize = 8;
const OTHERS_OPEN_MAX: usize = 32;
/// Notices that are looked at, so that some refused ones do not hold up the rest.
const NOTICES_KNOWN_MAX: usize = 64;
/// Up to 1,024 members.
const SHELVES_OF_SMALL_GROUP: u32 = 5;
/// Some work falls due by the calendar.
const LOOK_INTERVAL: Duration = Duration::from_hours(1);
/// The wait after a refusal. It doubles with each one, up to the wait for what depends on other people.
const REST_FIRST: Duration = Duration::from_millis(100);
const REST_MAX: Duration = Duration::from_mins(5);
/// After this many refusals nobody is kept waiting for the work. Losing a race to another admin is one.
const REFUSALS_AWAITED: u32 = 5;
/// After this many tries in a row that found no member to answer, only a fetch waits on. Each member has had one.
const MISSES_AWAITED: usize = 5;

#[derive(Default)]
pub(crate) struct Keeper {
    /// When the store was last asked what is to be done, unless it has changed since.
    looked_at: Option<Moment>,
    is_hurried: bool,
    jobs: BTreeMap<TaskName, Job>,
    /// Rises whenever [`Keeper::is_flushed`] or [`Keeper::is_fetched`] may have changed.
    pub revision: u64,
}

#[derive(Default)]
struct Job {
    exchange: Exchange,
    task: Option<Task>,
    pages: Vec<RecordPage>,
    refusals: u32,
    misses: usize,
    urgency: Urgency,
    answered_at: Option<Moment>,
    /// The time drawn for a write that must not show what caused it.
    held_until: Option<Moment>,
    /// A device that only sends opens its read link late, unless it is asked to.
    has_asked_for_link: bool,
}

impl Keeper {
    /// Hears that the store has changed.
    pub(crate) fn wake(&mut self) {
        self.looked_at = None;
    }

    /// Has everything tried again now.
    pub(crate) fn hurry(&mut self) {
        self.jobs.retain(|_, job| job.exchange.is_open());
        self.is_hurried = true;
        self.wake();
    }

    /// Forgets requests that the network has given up already.
    pub(crate) fn forget(&mut self) {
        self.jobs.clear();
        self.wake();
    }

    /// Whether all is done that can be for now.
    pub(crate) fn is_flushed(&self) -> bool {
        self.looked_at.is_some() && self.jobs.values().all(|job| job.is_given_up() || job.is_cut_off())
    }

    /// The same apart from the notices. A group that cannot be read yet is waited for, as a mailbox is.
    pub(crate) fn is_fetched(&self) -> bool {
        let is_over = |job: &Job| job.is_given_up() || job.is_cut_off() && job.urgency != Urgency::Reading;
        self.looked_at.is_some() && self.jobs.iter().all(|(name, job)| is_notice(name) || is_over(job))
    }

    pub(crate) fn retries(&mut self) -> impl Iterator<Item = &mut Retry> {
        self.jobs.values_mut().map(|job| &mut job.exchange.retry)
    }

    pub(crate) fn timers(&self) -> impl Iterator<Item = Moment> {
        self.jobs.values().filter_map(Job::due_at)
    }

    /// Notices wait while `is_mail_leaving`.
    pub(crate) fn advance(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        is_mail_leaving: bool,
    ) -> Result<()> {
        if std::mem::take(&mut self.is_hurried) {
            tx.groups().look_again()?;
        }
        if self.looked_at.is_none_or(|at| now >= at + LOOK_INTERVAL) {
            let tasks = BTreeMap::from_iter(tx.groups().tasks(NOTICES_KNOWN_MAX)?);
            self.jobs.retain(|name, job| job.exchange.is_open() || tasks.contains_key(name));
            tasks
                .into_iter()
                .for_each(|(name, urgency)| self.jobs.entry(name).or_default().urgency = urgency);
            (self.looked_at, self.revision) = (Some(now), self.revision + 1);
        }
        if network.link().or(network.send_link()).is_none() {
            return Ok(());
        }
        let mut room = [OTHERS_OPEN_MAX, if is_mail_leaving { 0 } else { NOTICES_OPEN_MAX }];
        for (name, job) in self.jobs.iter().filter(|(_, job)| job.exchange.is_open()) {
            // A stream may bring the record before the answer comes.
            job.note_cause(network, now);
            room[usize::from(is_notice(name))] = room[usize::from(is_notice(name))].saturating_sub(1);
        }
        for (name, job) in &mut self.jobs {
            let room = &mut room[usize::from(is_notice(name))];
            if *room > 0 && job.due_at().is_some_and(|at| at <= now) {
                job.ask(tx, network, now, *name)?;
                self.revision += 1;
                *room -= usize::from(job.exchange.is_open());
            }
        }
        Ok(())
    }

    pub(crate) fn hear(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        name: TaskName,
        report: Report,
    ) -> Result<()> {
        let Some(job) = self.jobs.get_mut(&name) else { return Ok(()) };
        let Some(task) = &job.task else { return Ok(()) };
        job.note_cause(network, now);
        let mut is_refused = false;
        self.revision += 1;
        let failure = job.exchange.hear(network, now, report, |reply| match reply {
            Reply::Record(page) => {
                job.pages.push(*page);
                if job.pages.last().is_some_and(|page| !page.end) {
                    return Ok(Heard::More);
                }
                job.answered_at = Some(now);
                tx.groups().take_record(task, std::mem::take(&mut job.pages)).map(|()| Heard::Last)
            }
            reply if tx.groups().take_reply(task, &reply)? => {
                job.refusals = 0;
                Ok(Heard::Last)
            }
            _ => {
                is_refused = true;
                Ok(Heard::Wrong)
            }
        })?;
        if let Some(Failure::Declined(refusal)) = &failure {
            tx.groups().take_reply(task, &Reply::Declined(refusal.clone()))?;
        }
        match failure {
            // These say nothing of the request, so the retry's own back-off serves.
            Some(
                Failure::Member
                | Failure::Declined(
                    Refusal::NoQuorum | Refusal::Elsewhere(_) | Refusal::Damaged | Refusal::Busy { .. },
                ),
            ) => job.misses += 1,
            Some(Failure::Declined(_)) => job.rest(now),
            Some(_) if is_refused => job.rest(now),
            Some(_) => {}
            None if job.exchange.is_open() => {}
            None => (job.misses, job.held_until) = (0, None),
        }
        if !job.exchange.is_open() {
            self.wake();
        }
        Ok(())
    }
}

impl Job {
    fn due_at(&self) -> Option<Moment> {
        let rested = self.answered_at.filter(|_| self.urgency == Urgency::Stuck).map(|at| at + REST_MAX);
        self.exchange.due_at().map(|at| at.max(rested.max(self.held_until).unwrap_or_default()))
    }

    fn is_given_up(&self) -> bool {
        self.refusals >= REFUSALS_AWAITED || self.urgency == Urgency::Stuck && self.answered_at.is_some()
    }

    fn is_cut_off(&self) -> bool {
        self.misses >= MISSES_AWAITED
    }

    fn note_cause(&self, network: &mut Network, now: Moment) {
        if let Some(Task { name: TaskName::Group(_) | TaskName::List, request, .. }) = &self.task {
            network.note_cause(now, &request.mailbox);
        }
    }

    fn ask(&mut self, tx: &Tx, network: &mut Network, now: Moment, name: TaskName) -> Result<()> {
        (self.task, self.pages) = (tx.groups().task(name)?, Vec::new());
        let Some(Task { request, key, .. }) = &self.task else {
            self.rest(now);
            return Ok(());
        };
        if self.held_until.is_none() && is_sequel(name, &request.op) {
            self.held_until = network.draw_sequel(&request.mailbox);
            if self.held_until.is_some_and(|until| until > now) {
                return Ok(());
            }
        }
        let is_read = request.op.is_read();
        if is_read && network.link().is_none() && !std::mem::replace(&mut self.has_asked_for_link, true) {
            network.hurry();
        }
        // A large group's tree goes behind a person's mail, as files do.
        let bulk = match &request.op {
            Op::PutRecord(put) => put.piece > 0 || !put.last,
            Op::GetRecord(known) => {
                known.id.number == 0
                    && known.shelves.0.count_ones() > SHELVES_OF_SMALL_GROUP
                    && name != TaskName::List
            }
            _ => false,
        };
        let ask = Ask {
            owner: Owner::Keeper(name),
            request: request.clone(),
            key: key.as_ref(),
            class: match is_read {
                true if bulk => Class::Bulk,
                true => Class::Mail,
                false => Class::Write,
            },
            bulk,
            aim: if is_read { Aim::Any } else { Aim::Leader },
            spare: !is_notice(&name),
        };
        self.exchange.ask(network, now, ask);
        Ok(())
    }

    /// The retry's own back-off starts afresh with each answer, and a refused change is always followed by one.
    fn rest(&mut self, now: Moment) {
        let until = now + REST_FIRST.saturating_mul(1 << self.refusals.min(16)).min(REST_MAX);
        self.exchange.retry.put_off(until.max(self.exchange.retry.due_at()));
        self.refusals += 1;
    }
}

/// Whether a request writes, somewhere else, what follows from a group's record. A lease's renewal has no slots.
fn is_sequel(name: TaskName, op: &Op) -> bool {
    match (name, op) {
        (TaskName::List, Op::PutRecord(put)) => !put.slots.is_empty(),
        _ => is_notice(&name),
    }
}

fn is_notice(name: &TaskName) -> bool {
    matches!(name, TaskName::Notice(_))
}
