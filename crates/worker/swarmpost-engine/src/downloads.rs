//! Fetches attachments: by their [`Turn`]s, and within each oldest first.
//!
//! Several requests are open at once, and the guard serves them in turn, so the link stays full while one of them is
//! lost, answered slowly or replaced. Asking ahead costs nothing on the link, since only what is sent can be wasted.

mod turns;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use swarmpost_base::limits::{BATCH_ITEMS_MAX, PART_BYTES_MAX};
use swarmpost_base::{Extras, MailboxId, MessageId, Moment};
use swarmpost_mail::{MissingParts, Result, Row, Tx, WantedFile};
use swarmpost_wire::link::Priority;
use swarmpost_wire::mail::{Op, PART_ENDS, PartRange, Refusal, Reply, Request};

use self::turns::{Next, Starts, Turn};
use crate::exchange::{Exchange, Heard};
use crate::network::{Ask, Network};
use crate::paths::Aim;
use crate::requests::{News, Owner, Report};
use crate::retry::{Failure, Retry};

/// So many full jobs are asked for at once, and one more for each [`STREAM_RATE`] that the link carries.
const STREAMS_MIN: usize = 3;
const STREAMS_MAX: usize = 40;
/// The bytes a second that one circuit brings from a distant member, between its request and its window.
const STREAM_RATE: u64 = 400_000;
/// Jobs that wait for another try leave their stream to others, up to this many for each mailbox.
const FAILING_JOBS_MAX: usize = 12;
/// Each job costs a request and some padding. One that is cut short loses nothing, so slow links need no smaller ones.
const JOB_BYTES: usize = 16 * PART_BYTES_MAX;
/// On a link that brings more bytes a second, half a part is sooner fetched again than stored.
const SCRAPS_RATE_MAX: u64 = 500_000;

pub(crate) struct Downloads {
    /// Whether the store's list of wanted files may have changed.
    pub stale: bool,
    /// Whether it has parts that no job has.
    has_more: bool,
    jobs: BTreeMap<u64, Job>,
    jobs_made: u64,
    starts: Starts,
}

struct Job {
    mailbox: MailboxId,
    priority: Priority,
    /// In the order in which they are asked for, and so will come.
    parts: VecDeque<Wanted>,
    exchange: Exchange,
}

#[derive(Clone, Copy)]
struct Wanted {
    row: Row,
    id: MessageId,
    index: u16,
    bytes: usize,
    /// Whether those are only its start.
    is_start: bool,
    /// How much of it was here when it was last asked for.
    skip_bytes: u16,
}

impl Downloads {
    pub(crate) fn new() -> Self {
        Self { stale: true, has_more: false, jobs: BTreeMap::new(), jobs_made: 0, starts: Starts::default() }
    }

    pub(crate) fn retries(&mut self) -> impl Iterator<Item = &mut Retry> {
        self.jobs.values_mut().map(|job| &mut job.exchange.retry)
    }

    pub(crate) fn timers(&self) -> impl Iterator<Item = Moment> {
        self.jobs.values().filter_map(|job| job.exchange.due_at())
    }

    pub(crate) fn advance(&mut self, tx: &Tx, network: &mut Network, now: Moment) -> Result<()> {
        if network.link().is_none() {
            return Ok(());
        }
        let (is_stale, lead) = (std::mem::take(&mut self.stale), Self::lead_bytes(network));
        let is_wanted = is_stale || (self.has_more && self.has_room(lead, Priority::Group, None));
        let files = if is_wanted { tx.downloading().wanted()? } else { Vec::new() };
        if is_stale {
            self.drop_outdated(network, &files);
        }
        for (&id, job) in self.jobs.iter_mut().filter(|(_, job)| job.exchange.is_due(now)) {
            job.ask(tx, network, now, id)?;
        }
        if !is_wanted {
            return Ok(());
        }
        let failing =
            BTreeSet::from_iter(self.jobs.values().filter(|job| job.is_failing()).map(|job| job.mailbox));
        let mut files = self.starts.plan(tx, &files, network.rates().down)?;
        files.sort_by_key(|file| (failing.contains(&file.mailbox), file.turn));
        while let Some(mut job) = self.next_job(tx, lead, &files)? {
            self.jobs_made += 1;
            job.ask(tx, network, now, self.jobs_made)?;
            self.jobs.insert(self.jobs_made, job);
        }
        Ok(())
    }

    /// How many bytes may be asked for before another job is.
    fn lead_bytes(network: &Network) -> usize {
        let more = (network.rates().down.unwrap_or(0) / STREAM_RATE).min((STREAMS_MAX - STREAMS_MIN) as u64);
        (STREAMS_MIN - 1 + more as usize) * JOB_BYTES
    }

    /// Low-data mode, or a deletion, stops a download at once. A file that is asked for leaves its place in the queue.
    fn drop_outdated(&mut self, network: &mut Network, files: &[WantedFile]) {
        self.jobs.retain(|_, job| {
            let stays = |part: &Wanted| {
                let file = files.binary_search_by_key(&part.row, |file| file.row).map(|place| &files[place]);
                file.is_ok_and(|file| !file.is_requested || job.priority == Turn::Requested.priority())
            };
            let stays = job.parts.iter().all(stays);
            if !stays {
                job.exchange.close(network);
            }
            stays
        });
    }

    /// The open requests that stand in the way of one more. Another mailbox's retries do not, or one dead swarm would hold up
    /// the files from all the others.
    fn ahead_of(&self, priority: Priority, mailbox: Option<MailboxId>) -> impl Iterator<Item = &Job> {
        let jobs = self.jobs.values().filter(move |job| job.exchange.is_open() && job.priority <= priority);
        jobs.filter(move |job| !job.is_failing() || Some(job.mailbox) == mailbox)
    }

    fn has_room(&self, lead_bytes: usize, priority: Priority, mailbox: Option<MailboxId>) -> bool {
        let (count, bytes) = self
            .ahead_of(priority, mailbox)
            .fold((0, 0), |(count, bytes), job| (count + 1, bytes + job.bytes()));
        let failing = self.jobs.values().filter(|job| job.is_failing() && Some(job.mailbox) == mailbox);
        count < STREAMS_MAX && bytes < lead_bytes && failing.count() < FAILING_JOBS_MAX
    }

    /// Whether starts are coming, whose rests a job of this priority could take too.
    fn awaits_starts(&self, mailbox: MailboxId, priority: Priority) -> bool {
        let mut jobs =
            self.ahead_of(priority, None).filter(|job| job.mailbox == mailbox && job.priority < priority);
        jobs.any(|job| job.parts.iter().any(|part| part.is_start))
    }

    /// The first parts of `files` that no job has, from a mailbox that has room for a job.
    fn next_job(&mut self, tx: &Tx, lead_bytes: usize, files: &[Next]) -> Result<Option<Job>> {
        let mut taken = BTreeMap::<Row, (u64, Vec<u16>)>::new();
        for part in self.jobs.values().flat_map(|job| &job.parts) {
            let (bytes, indexes) = taken.entry(part.row).or_default();
            *bytes += part.bytes as u64;
            indexes.push(part.index);
        }
        let unasked =
            |file: &Next| file.bytes.saturating_sub(taken.get(&file.row).map_or(0, |(bytes, _)| *bytes));
        let files =
            Vec::from_iter(files.iter().filter(|file| unasked(file) > 0 || !taken.contains_key(&file.row)));
        self.has_more = !files.is_empty();
        let mut tried = BTreeSet::new();
        for (mailbox, priority) in
            files.iter().map(|file| (file.mailbox, file.turn.priority())).filter(|kind| tried.insert(*kind))
        {
            let alike =
                || files.iter().filter(|file| (file.mailbox, file.turn.priority()) == (mailbox, priority));
            // Each request costs bytes both ways, so while more files are being named, each job is larger than all before it.
            let asked: usize = self.ahead_of(priority, None).map(Job::bytes).sum();
            let is_worthwhile =
                alike().map(|file| unasked(file)).sum::<u64>() >= JOB_BYTES.min(2 * asked) as u64;
            let may_wait = !is_worthwhile && priority != Priority::Group;
            if !self.has_room(lead_bytes, priority, Some(mailbox))
                || (may_wait
                    && (self.awaits_starts(mailbox, priority) || tx.downloading().expects_more(&mailbox)?))
            {
                continue;
            }
            let (mut parts, mut job_bytes) = (VecDeque::new(), 0);
            'full: for file in alike() {
                let Some(MissingParts { row, id, parts: missing }) = tx.downloading().missing(file.row)?
                else {
                    continue;
                };
                let is_taken = |index| taken.get(&row).is_some_and(|(_, indexes)| indexes.contains(&index));
                let is_start = file.is_start && missing.first().is_some_and(|(index, _)| *index == 0);
                let missing = if is_start { vec![(0, file.bytes as usize)] } else { missing };
                for (index, bytes) in missing.into_iter().filter(|&(index, _)| !is_taken(index)) {
                    job_bytes += bytes;
                    parts.push_back(Wanted { row, id, index, bytes, is_start, skip_bytes: 0 });
                    if job_bytes >= JOB_BYTES || parts.len() == BATCH_ITEMS_MAX {
                        break 'full;
                    }
                }
            }
            if !parts.is_empty() {
                return Ok(Some(Job { mailbox, priority, parts, exchange: Exchange::default() }));
            }
        }
        Ok(None)
    }

    pub(crate) fn hear(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        id: u64,
        report: Report,
    ) -> Result<()> {
        let Some(job) = self.jobs.get_mut(&id).filter(|job| job.exchange.awaits(&report)) else {
            return Ok(());
        };
        let Some(next) = job.parts.front().copied() else { return Ok(()) };
        // A further delivery has replaced the item, which may be gone.
        if tx.downloading().item(next.row)? != Some(next.id) {
            job.exchange.close(network);
            self.jobs.remove(&id);
            self.stale = true;
            return Ok(());
        }
        if let News::Scrap { id, index, body } = &report.news
            && (*id, *index) == (next.id, next.index)
        {
            if network.rates().down > Some(SCRAPS_RATE_MAX) {
                return Ok(());
            }
            return tx.downloading().store_partial(next.row, next.index, &next.resume(tx, body)?);
        }
        let failure = job.exchange.hear(network, now, report, |reply| match reply {
            Reply::Part { id, index, body } if (id, index) == (next.id, next.index) => {
                let body = body.map(|rest| next.resume(tx, &rest)).transpose()?;
                match body.as_deref() {
                    // A member of an earlier release sends the whole part instead.
                    Some(start) if next.is_start && start.len() <= next.bytes => {
                        tx.downloading().store_partial(next.row, index, start)?
                    }
                    body => tx.downloading().store_part(next.row, index, body, next.skip_bytes > 0)?,
                }
                self.starts.note_answered(next.row);
                self.has_more |= next.is_start;
                job.parts.pop_front();
                Ok(if job.parts.is_empty() { Heard::Last } else { Heard::More })
            }
            _ => Ok(Heard::Wrong),
        })?;
        if matches!(failure, Some(Failure::Declined(Refusal::NotOwner)))
            && !tx.incoming().key_refused(&job.mailbox)?
        {
            job.parts.drain(..).try_for_each(|part| tx.downloading().bar(part.row))?;
        }
        if job.parts.is_empty() {
            self.jobs.remove(&id);
        } else if matches!(failure, Some(Failure::Declined(_))) && job.exchange.retry.failures() > 1 {
            // A part that no member will serve must not hold up those behind it.
            job.parts.rotate_left(1);
        }
        Ok(())
    }
}

impl Job {
    fn is_failing(&self) -> bool {
        self.exchange.retry.failures() > 0
    }

    fn bytes(&self) -> usize {
        self.parts.iter().map(|part| part.bytes).sum()
    }

    fn ask(&mut self, tx: &Tx, network: &mut Network, now: Moment, id: u64) -> Result<()> {
        let (mut ranges, mut ends) = (Vec::<PartRange>::new(), Vec::new());
        for part in &mut self.parts {
            part.skip_bytes =
                tx.downloading().partial(part.row, part.index)?.len().min(PART_BYTES_MAX) as u16;
            let Wanted { id, index, bytes, is_start, skip_bytes, .. } = *part;
            match ranges.last_mut() {
                Some(range) if (range.id, range.first + range.count, 0) == (id, index, skip_bytes) => {
                    range.count += 1
                }
                _ => {
                    ranges.push(PartRange { id, first: index, count: 1, skip_bytes });
                    ends.push(is_start.then_some(bytes as u16));
                }
            }
        }
        self.exchange.extras = Extras::default();
        if ends.iter().any(Option::is_some) {
            self.exchange.extras.set(PART_ENDS, &ends);
        }
        // A group's key changes, and after a repair it may be missing for a while.
        let key = tx.incoming().mailbox(&self.mailbox)?.map(|followed| followed.key);
        let ask = Ask {
            owner: Owner::Downloads(id),
            request: Request { mailbox: self.mailbox, op: Op::Parts(ranges) },
            key: key.as_ref(),
            priority: self.priority,
            aim: Aim::Any,
            spare: true,
        };
        self.exchange.ask(network, now, ask);
        Ok(())
    }
}

impl Wanted {
    /// What was here of the part, followed by `rest`.
    fn resume(&self, tx: &Tx, rest: &[u8]) -> Result<Vec<u8>> {
        let mut body =
            if self.skip_bytes > 0 { tx.downloading().partial(self.row, self.index)? } else { Vec::new() };
        body.truncate(self.skip_bytes.into());
        body.extend_from_slice(rest);
        Ok(body)
    }
}
