//! Makes the requests that keep groups in order: records, the worker's list of groups, and notices.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::{Extras, Moment, WallTime};
use swarmpost_mail::social::{Answered, Task, TaskName, Urgency};
use swarmpost_mail::{Result, Tx};
use swarmpost_wire::custody::{CHECKED, requiring};
use swarmpost_wire::dates::WANTS_TIME;
use swarmpost_wire::keeping::{RECEIPT, WANTS_RECEIPT};
use swarmpost_wire::link::Priority;
use swarmpost_wire::mail::{ANSWER, NotSaved, Op, Refusal, Reply};
use swarmpost_wire::record::RecordPage;

use crate::beat::Beat;
use crate::exchange::{Exchange, Heard};
use crate::network::{Ask, Network};
use crate::paths::Aim;
use crate::reader::Reader;
use crate::requests::{Owner, Report};
use crate::retry::{Failure, Retry};

/// Few enough that a person's mail never finds much ahead of it on the link.
const NOTICES_OPEN_MAX: usize = 8;
const OTHERS_OPEN_MAX: usize = 32;
/// Notices that are looked at besides the stalled ones, which must not hold up the rest.
const NOTICES_FRESH_MAX: usize = 64;
const NOTICES_STALLED_MAX: usize = 4096;
/// After so many, a list that is called stale may not be changing at all, and is left to rest.
const RACES_MAX: u8 = 3;
/// Up to 1,024 members.
const SHELVES_OF_SMALL_GROUP: u32 = 5;
/// Some work falls due by the calendar.
const LOOK_INTERVAL: Duration = Duration::from_hours(1);
/// A change to a group waits no longer than this for the admin's own mail.
const HASTY_WAIT: Duration = Duration::from_secs(3);
/// How often to look whether other people have done what a group waits for.
const STUCK_INTERVAL: Duration = Duration::from_mins(5);
/// Work that proves to have no request is left alone for this long, and the store is looked at again meanwhile.
const IDLE_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Keeper {
    /// When the store was last asked what is to be done, unless it has changed since.
    looked_at: Option<Moment>,
    is_hurried: bool,
    /// Whether a person has come to read, and so the list is to be fetched too.
    pub wants_news: bool,
    /// When the next reply to a roll call is to leave, by both clocks: one stops in a sleep, and the other can be set.
    reply_at: Option<(Moment, WallTime)>,
    jobs: BTreeMap<TaskName, Job>,
    /// Rises whenever [`Keeper::is_flushed`] or [`Keeper::is_fetched`] may have changed.
    pub revision: u64,
    pub beat: Beat,
}

#[derive(Default)]
struct Job {
    /// Each has its own back-off, since a refused write is followed by a read that succeeds.
    reads: Exchange,
    writes: Exchange,
    task: Option<Task>,
    pages: Vec<RecordPage>,
    /// Whether it has been turned down, in a way that trying again at once will not cure.
    is_refused: bool,
    /// Whether an answer to a roll call has been refused for want of room.
    is_mailbox_full: bool,
    /// Why, if that was since the last drop began.
    refusal: Option<Refusal>,
    urgency: Urgency,
    /// Its place in the store's list of work.
    turn: usize,
    answered_at: Option<Moment>,
    /// The time drawn for a write that must not show what caused it.
    held_until: Option<Moment>,
    /// How often another device has changed the list just before that write.
    races_lost: u8,
    /// A device that only sends opens its read link late, unless it is asked to.
    has_asked_for_link: bool,
    /// See [`Urgency::BesideMail`].
    awaits_mail_until: Option<Moment>,
}

impl Keeper {
    /// Hears that the store has changed.
    pub(crate) fn wake(&mut self) {
        self.looked_at = None;
    }

    /// Has everything tried again now.
    pub(crate) fn hurry(&mut self) {
        self.jobs.retain(|_, job| job.is_open());
        self.jobs.values_mut().for_each(|job| job.is_refused = false);
        self.is_hurried = true;
        self.wake();
    }

    /// Has what was refused of the list tried again now, so that a drop goes by a new answer.
    pub(crate) fn before_drop(&mut self) {
        if let Some(job) = self.jobs.get_mut(&TaskName::List)
            && job.refusal.take().is_some()
            && job.is_refused
            && !job.is_open()
        {
            *job = Job { urgency: job.urgency, held_until: job.held_until, ..Job::default() };
        }
    }

    /// Whether mail waits for the worker's sign-out, for as long as that gets on. Readers could not yet check its new key.
    pub(crate) fn holds_mail(&self, tx: &Tx) -> Result<bool> {
        let job = self.jobs.get(&TaskName::Lock(tx.identity().address()));
        Ok(job.is_none_or(|job| !job.is_refused && !job.keeps_failing()) && tx.is_signing_out()?)
    }

    pub(crate) fn list_refusal(&self) -> Option<Refusal> {
        self.jobs.get(&TaskName::List).filter(|job| job.is_refused)?.refusal.clone()
    }

    /// Forgets requests that the network has given up already.
    pub(crate) fn forget(&mut self) {
        self.jobs.clear();
        self.beat.forget();
        self.wake();
    }

    /// Whether a swarm has answered all that waits. Work that has not been reached is not done, however often it was tried.
    pub(crate) fn is_flushed(&self) -> bool {
        self.looked_at.is_some() && self.jobs.values().all(Job::is_answered)
    }

    /// The same for all that reading depends on. Changes are waited for only while they get on, and notices never.
    pub(crate) fn is_fetched(&self) -> bool {
        let is_over = |job: &Job| match job.urgency {
            Urgency::Reading => false,
            _ => job.is_answered() || job.keeps_failing(),
        };
        self.looked_at.is_some() && self.jobs.iter().all(|(name, job)| is_notice(name) || is_over(job))
    }

    pub(crate) fn retries(&mut self) -> impl Iterator<Item = &mut Retry> {
        self.jobs.values_mut().flat_map(|job| [&mut job.reads.retry, &mut job.writes.retry])
    }

    pub(crate) fn timers(&self) -> impl Iterator<Item = Moment> {
        self.jobs
            .values()
            .filter_map(Job::due_at)
            .chain(self.jobs.values().filter_map(|job| job.awaits_mail_until))
            .chain(self.beat.timer())
            .chain(self.reply_at.map(|(at, _)| at))
    }

    /// Notices wait while `is_mail_leaving`.
    pub(crate) fn advance(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        reader: &mut Reader,
        now: Moment,
        is_mail_leaving: bool,
    ) -> Result<()> {
        reader.awaits_list &=
            !self.jobs.get(&TaskName::List).is_some_and(|job| job.is_refused || job.keeps_failing());
        if std::mem::take(&mut self.is_hurried) {
            tx.groups().look_again()?;
        }
        if std::mem::take(&mut self.wants_news) {
            tx.groups().look_for_news()?;
        }
        if let Some((_, wall)) = self.reply_at.take_if(|(at, wall)| *at <= now || *wall <= tx.wall()) {
            tx.safety_calls().send_due_by(wall)?;
            self.wake();
        }
        if self.looked_at.is_none() {
            self.beat.has_peers = tx.devices().has_peers()?;
        }
        let is_linked = network.link().or(network.send_link()).is_some();
        if is_linked
            && self.beat.is_due(now)
            && !self.is_history_early(tx, reader)?
            && self.beat.advance(tx, now)?
            || self.looked_at.is_none_or(|at| now >= at + LOOK_INTERVAL)
        {
            let stalled = self.jobs.iter().filter(|(name, job)| job.is_stalled_notice(name)).count();
            let notices = if stalled < NOTICES_STALLED_MAX { stalled + NOTICES_FRESH_MAX } else { 0 };
            let copies = self.beat.tasks.iter().map(|name| (*name, Urgency::Optional));
            let listed = copies.chain(tx.jobs().tasks(notices)?).enumerate();
            let tasks = BTreeMap::from_iter(listed.map(|(turn, (name, urgency))| (name, (urgency, turn))));
            self.jobs
                .retain(|name, job| job.is_open() || job.is_stalled_notice(name) || tasks.contains_key(name));
            for (name, listed) in tasks {
                let job = self.jobs.entry(name).or_default();
                (job.urgency, job.turn) = listed;
            }
            self.reply_at = tx.safety_calls().next_due()?.map(|wall| (now + (wall - tx.wall()), wall));
            (self.looked_at, self.revision) = (Some(now), self.revision + 1);
        }
        if !is_linked {
            return Ok(());
        }
        let mut room = [OTHERS_OPEN_MAX, if is_mail_leaving { 0 } else { NOTICES_OPEN_MAX }];
        for (name, job) in self.jobs.iter().filter(|(_, job)| job.is_open()) {
            // A stream may bring the record before the answer comes.
            job.note_cause(network, now);
            room[usize::from(yields(name))] = room[usize::from(yields(name))].saturating_sub(1);
        }
        let is_mail_coming = reader.is_mail_coming();
        let holds_mail = self.holds_mail(tx)?;
        let jobs = self.jobs.iter_mut().filter(|(_, job)| !is_mail_coming || job.urgency != Urgency::Routine);
        let mut jobs = Vec::from_iter(jobs);
        jobs.sort_by_key(|(name, job)| job.precedence(**name));
        for (name, job) in jobs {
            let room = &mut room[usize::from(yields(name))];
            let mut is_unread = || !reader.freshen_one(network, now, &tx.identity().mailbox());
            let awaits_mail = match job.urgency {
                Urgency::AfterMail => is_unread(),
                Urgency::BesideMail => {
                    now < *job.awaits_mail_until.get_or_insert(now + HASTY_WAIT)
                        && is_unread()
                        && job.task.is_some()
                }
                _ => false,
            };
            // Mail that has left under the old key would be saved after the sign-out, as a thief's is.
            if is_mail_leaving && holds_mail && *name == TaskName::Lock(tx.identity().address()) {
                continue;
            }
            if awaits_mail {
                ask_for_read_link(network, &mut job.has_asked_for_link);
            } else if *room > 0 && job.due_at().is_some_and(|at| at <= now) {
                job.ask(tx, network, now, *name)?;
                self.revision += 1;
                *room -= usize::from(job.is_open());
                self.looked_at.take_if(|_| job.task.is_none());
                self.beat.tasks.retain(|task| task != name || job.task.is_some());
            }
        }
        Ok(())
    }

    /// Whether a new device still has mail to read before its copies.
    fn is_history_early(&self, tx: &Tx, reader: &Reader) -> Result<bool> {
        Ok(tx.devices().is_new()?
            && (reader.is_mail_coming()
                || tx.summary()?.last_sync.is_none()
                || tx.incoming().has_changed()
                || tx.jobs().tasks(0)?.iter().any(|(_, urgency)| *urgency == Urgency::Reading)))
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
        let mut answered = None;
        let exchange = if task.request.op.is_read() { &mut job.reads } else { &mut job.writes };
        self.revision += 1;
        let (mailbox, stub) = (task.request.mailbox, report.word().and_then(|word| word.stub()));
        if let Some((named, map)) = exchange.extras.get(CHECKED).zip(network.map().map())
            && stub.is_none()
            && exchange.awaits(&report)
            && tx.custody(map).checked(&mailbox)? != named.epoch
        {
            // A new epoch is news, and no failure. The notice goes again, behind whatever was lost.
            exchange.close(network);
            return Ok(());
        }
        let receipt = report.word().and_then(|word| word.extras.get(RECEIPT));
        let failure = exchange.hear(network, now, report, |reply| match reply {
            Reply::Record(page) if !tx.groups().afford(task, &page)? => {
                answered = Some(Answered::Done);
                Ok(Heard::Last)
            }
            Reply::Record(page) => {
                job.pages.push(*page);
                if job.pages.last().is_some_and(|page| !page.end) {
                    return tx.groups().keep_page(task, &job.pages).map(|()| Heard::More);
                }
                job.answered_at = Some(now);
                let taken = answered.insert(tx.jobs().take_record(task, std::mem::take(&mut job.pages))?);
                Ok(if *taken == Answered::Done { Heard::Last } else { Heard::Wrong })
            }
            // That is news, and no failure. It goes again at once, with its mark.
            Reply::Sent { rest: Some(NotSaved::Refused(Refusal::MailboxFull)), .. }
                if task.is_answer && !std::mem::replace(&mut job.is_mailbox_full, true) =>
            {
                Ok(Heard::Last)
            }
            reply => match answered.insert(tx.jobs().take_reply(task, &reply)?) {
                Answered::Done if name == TaskName::ReadCopies => match reply {
                    Reply::Page(page) if !page.end => Ok(Heard::More),
                    _ => {
                        // What has come may call for an answer.
                        self.beat.tasks = vec![TaskName::WriteCopies];
                        Ok(Heard::Last)
                    }
                },
                Answered::Done => Ok(Heard::Last),
                _ => Ok(Heard::Wrong),
            },
        })?;
        if let Some(Failure::Declined(refusal)) = failure {
            let is_race = name == TaskName::List && refusal == Refusal::Stale && job.races_lost < RACES_MAX;
            job.races_lost += u8::from(is_race);
            if is_race || matches!(refusal, Refusal::Lost(_)) {
                // That is news, and no failure. The next write follows the swarm's list, or names its era.
                network.succeed(&mut job.writes.retry, 0);
            }
            answered = Some(tx.jobs().take_reply(task, &Reply::Declined(refusal.clone()))?);
            job.refusal = (answered == Some(Answered::Refused)).then_some(refusal);
        }
        if let (Some(Answered::Done), Op::Send(heads), Some(stub), Some(map)) =
            (answered, &task.request.op, stub, network.map().map())
            && task.is_repeatable
        {
            heads.iter().try_for_each(|head| tx.custody(map).keep_notice(mailbox, head, stub))?;
        }
        if let (TaskName::Group(key), Some(receipt), Op::PutIn(_, put) | Op::PutRival(_, put)) =
            (name, receipt, &task.request.op)
            && put.last
        {
            tx.groups().take_receipt(&key, receipt)?;
        }
        match answered {
            // The write that lost has been put off once already.
            Some(Answered::Done) if job.races_lost > 0 && task.request.op.is_read() => job.is_refused = false,
            Some(Answered::Done) => (job.is_refused, job.held_until, job.races_lost) = (false, None, 0),
            Some(Answered::Refused) => job.is_refused = true,
            _ => {}
        }
        if !job.is_open() {
            self.wake();
        }
        Ok(())
    }
}

impl Job {
    fn is_open(&self) -> bool {
        self.reads.is_open() || self.writes.is_open()
    }

    /// The least gets the room first. Notices go in the store's order, and not by age.
    fn precedence(&self, name: TaskName) -> (bool, TaskName, usize) {
        let kind = if matches!(name, TaskName::Notice(_)) { TaskName::Notice(0) } else { name };
        (self.urgency == Urgency::Bulk, kind, self.turn)
    }

    fn due_at(&self) -> Option<Moment> {
        let rested =
            self.answered_at.filter(|_| self.urgency == Urgency::Stuck).map(|at| at + STUCK_INTERVAL);
        Some(
            self.reads
                .due_at()?
                .max(self.writes.due_at()?)
                .max(rested.max(self.held_until).unwrap_or_default()),
        )
    }

    /// Whether the swarm has said why it cannot be done for now, or nobody need wait to hear.
    fn is_answered(&self) -> bool {
        self.is_refused
            || matches!(self.urgency, Urgency::Optional | Urgency::Bulk) && self.keeps_failing()
            || self.urgency == Urgency::Stuck && self.answered_at.is_some()
    }

    fn keeps_failing(&self) -> bool {
        self.reads.retry.is_persistent() || self.writes.retry.is_persistent()
    }

    fn is_stalled_notice(&self, name: &TaskName) -> bool {
        matches!(name, TaskName::Notice(_)) && (self.is_refused || self.keeps_failing())
    }

    fn note_cause(&self, network: &mut Network, now: Moment) {
        if let Some(Task { name: TaskName::Group(_) | TaskName::List, request, .. }) = &self.task {
            network.note_cause(now, &request.mailbox);
        }
    }

    fn ask(&mut self, tx: &Tx, network: &mut Network, now: Moment, name: TaskName) -> Result<()> {
        (self.task, self.pages) = (tx.jobs().task(name)?, Vec::new());
        let Some(task @ Task { request, key, .. }) = &self.task else {
            *self = Self { urgency: self.urgency, ..Self::default() };
            self.reads.retry.put_off(now + IDLE_PAUSE);
            return Ok(());
        };
        if self.held_until.is_none() && (task.is_sequel || is_sequel(name, &request.op)) {
            self.held_until = network.draw_sequel(&request.mailbox);
            if self.held_until.is_some_and(|until| until > now) {
                return Ok(());
            }
        }
        let is_read = request.op.is_read();
        if is_read {
            ask_for_read_link(network, &mut self.has_asked_for_link);
        }
        let is_list = matches!(name, TaskName::List);
        // A large group's tree goes behind a person's mail, as files do.
        let is_large = match &request.op {
            Op::PutRecord(put) | Op::PutIn(_, put) => put.piece > 0 || !put.last,
            Op::GetRecordFrom(..) => !is_list,
            Op::GetRecord(known) => {
                known.id.number == 0 && known.shelves.0.count_ones() > SHELVES_OF_SMALL_GROUP && !is_list
            }
            _ => false,
        };
        let ask = Ask {
            owner: Owner::Keeper(name),
            request: request.clone(),
            key: key.as_ref(),
            priority: match name {
                _ if is_large => Priority::Part,
                TaskName::ReadCopies | TaskName::WriteCopies => Priority::Part,
                // Mail may be held until it has come.
                _ if is_list && is_read => Priority::Text,
                _ => Priority::Group,
            },
            aim: if is_read { Aim::Any } else { Aim::Leader },
            spare: !is_notice(&name),
        };
        let exchange = if is_read { &mut self.reads } else { &mut self.writes };
        if let Some(map) = network.map().map().filter(|_| is_notice(&name)) {
            exchange.extras = requiring(tx.custody(map).checked(&request.mailbox)?);
        }
        if is_list && is_read {
            exchange.extras =
                if task.wants_time { Extras::default().with(WANTS_TIME, &()) } else { Extras::default() };
        }
        if self.is_mailbox_full {
            exchange.extras.set(ANSWER, &());
        }
        if let (TaskName::Lock(person), false) = (name, is_read) {
            exchange.extras = tx.extras_for_lock(&person)?;
        }
        if let (TaskName::Group(_), false) = (name, is_read) {
            exchange.extras = Extras::default().with(WANTS_RECEIPT, &());
        }
        exchange.ask(network, now, ask);
        Ok(())
    }
}

fn ask_for_read_link(network: &mut Network, has_asked: &mut bool) {
    if network.link().is_none() && !std::mem::replace(has_asked, true) {
        network.hurry();
    }
}

/// Whether a request writes, somewhere else, what follows from a group's record. A lease's renewal has no slots.
fn is_sequel(name: TaskName, op: &Op) -> bool {
    match (name, op) {
        (TaskName::List, Op::PutRecord(put)) => !put.slots.is_empty(),
        _ => is_notice(&name),
    }
}

/// Copies go as notices do: behind mail, put off at random, and with no fetch waiting for them.
fn is_notice(name: &TaskName) -> bool {
    matches!(name, TaskName::Notice(_) | TaskName::WriteCopies | TaskName::SafetyReply(_))
}

/// A reply to a roll call waits for no mail and no other notice, since it may be a call for help.
fn yields(name: &TaskName) -> bool {
    is_notice(name) && !matches!(name, TaskName::SafetyReply(_))
}
