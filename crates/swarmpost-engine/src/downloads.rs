//! Fetches attachments, oldest first, on streams that yield to all others.
//!
//! Several requests are open at once, and the guard serves them in turn, so the link stays full while one of them is
//! lost, answered slowly or replaced. Asking ahead costs nothing on the link, since only what is sent can be wasted.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swarmpost_base::limits::{BATCH_ITEMS_MAX, PART_BYTES_MAX};
use swarmpost_base::{MailboxId, MessageId, Moment};
use swarmpost_mail::{Result, Row, Tx};
use swarmpost_wire::link::Priority;
use swarmpost_wire::mail::{Op, PartRange, Refusal, Reply, Request};

use crate::exchange::{Exchange, Heard};
use crate::network::{Ask, Network};
use crate::paths::Aim;
use crate::requests::{News, Owner, Report};
use crate::retry::{Failure, Retry};

/// Another mailbox's retries do not count, or one dead swarm would hold up the files from all the others.
const STREAMS: usize = 3;
/// Jobs that wait for another try leave their stream to others, up to this many for each mailbox.
const JOBS_MAX: usize = 12;
const JOB_BYTES_MIN: usize = 2 * PART_BYTES_MAX;
const JOB_BYTES_FIRST: usize = 6 * PART_BYTES_MAX;
const JOB_BYTES_MAX: usize = 32 * PART_BYTES_MAX;
/// A job should last about this long, which is several times what it takes to replace one.
const JOB_TIME: Duration = Duration::from_secs(6);

pub(crate) struct Downloads {
    /// Whether the store may want parts that no job has.
    pub stale: bool,
    jobs: BTreeMap<u64, Job>,
    jobs_made: u64,
    job_bytes: usize,
    last_done_at: Moment,
}

struct Job {
    mailbox: MailboxId,

    /// In the order in which they are asked for, and so will come.
    parts: VecDeque<Wanted>,
    bytes: usize,
    exchange: Exchange,
}

#[derive(Clone, Copy)]
struct Wanted {
    row: Row,
    id: MessageId,
    index: u16,
    /// How much of it was here when it was last asked for.
    skip_bytes: u16,
}

impl Downloads {
    pub(crate) fn new() -> Self {
        Self {
            stale: true,
            jobs: BTreeMap::new(),
            jobs_made: 0,
            job_bytes: JOB_BYTES_FIRST,
            last_done_at: Moment::default(),
        }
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
        for (&id, job) in &mut self.jobs {
            // Low-data mode, or a deletion, stops a download at once.
            if self.stale && !job.is_all_wanted(tx)? {
                job.parts.clear();
                job.exchange.close(network);
            } else if job.exchange.is_due(now) {
                job.ask(tx, network, now, id)?;
            }
        }
        self.jobs.retain(|_, job| !job.parts.is_empty());
        while self.stale && self.streams(None) < STREAMS {
            let Some(mut job) = self.next_job(tx)? else { break };
            self.jobs_made += 1;
            job.ask(tx, network, now, self.jobs_made)?;
            self.jobs.insert(self.jobs_made, job);
        }
        Ok(())
    }

    /// How many of the open requests stand in the way of one more for `mailbox`.
    fn streams(&self, mailbox: Option<MailboxId>) -> usize {
        let counts = |job: &&Job| !job.is_failing() || Some(job.mailbox) == mailbox;
        self.jobs.values().filter(|job| job.exchange.is_open()).filter(counts).count()
    }

    /// The oldest parts that no job has, from a mailbox that has room for a job. Those that are failing come last.
    fn next_job(&mut self, tx: &Tx) -> Result<Option<Job>> {
        let jobs_of = |mailbox: MailboxId| self.jobs.values().filter(move |job| job.mailbox == mailbox);
        let (mut mailboxes, mut passed_over) = (tx.downloading().mailboxes()?, false);
        mailboxes.sort_by_cached_key(|mailbox| jobs_of(*mailbox).any(Job::is_failing));
        for mailbox in mailboxes {
            if self.streams(Some(mailbox)) >= STREAMS || jobs_of(mailbox).count() >= JOBS_MAX {
                passed_over = true;
            } else if let Some(job) = self.job_from(tx, mailbox)? {
                return Ok(Some(job));
            }
        }
        self.stale = passed_over;
        Ok(None)
    }

    fn job_from(&self, tx: &Tx, mailbox: MailboxId) -> Result<Option<Job>> {
        let is_taken = |row, index| {
            self.jobs.values().flat_map(|job| &job.parts).any(|part| part.row == row && part.index == index)
        };
        let (mut parts, mut bytes, mut row) = (VecDeque::new(), 0, Row(0));
        'full: while let Some(missing) = tx.downloading().next(&mailbox, row)? {
            row = missing.row;
            for (index, part_bytes) in missing.parts.into_iter().filter(|&(index, _)| !is_taken(row, index)) {
                bytes += part_bytes;
                parts.push_back(Wanted { row, id: missing.id, index, skip_bytes: 0 });
                if bytes >= self.job_bytes || parts.len() == BATCH_ITEMS_MAX {
                    break 'full;
                }
            }
        }
        if parts.is_empty() {
            return Ok(None);
        }

        Ok(Some(Job { mailbox, parts, bytes, exchange: Exchange::default() }))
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
        let (Some(next), asked_at) = (job.parts.front().copied(), report.started) else { return Ok(()) };
        if let News::Scrap { id, index, body } = &report.news
            && (*id, *index) == (next.id, next.index)
        {
            return tx.downloading().store_partial(next.row, next.index, &next.resume(tx, body)?);
        }
        let failure = job.exchange.hear(network, now, report, |reply| match reply {
            Reply::Part { id, index, body } if (id, index) == (next.id, next.index) => {
                let body = body.map(|rest| next.resume(tx, &rest)).transpose()?;
                tx.downloading().store_part(next.row, index, body.as_deref(), next.skip_bytes > 0)?;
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
            self.finish(now, id, asked_at);
        } else if matches!(failure, Some(Failure::Declined(_))) && job.exchange.retry.failures() > 1 {
            // A part that no member will serve must not hold up those behind it.
            job.parts.rotate_left(1);
        }
        Ok(())
    }

    fn finish(&mut self, now: Moment, id: u64, asked_at: Moment) {
        let took = now - asked_at.max(self.last_done_at);
        if self.jobs.remove(&id).is_some_and(|job| job.bytes >= self.job_bytes) {
            let scale = (JOB_TIME.as_secs_f64() / took.as_secs_f64().max(0.001)).clamp(0.7, 2.0);
            self.job_bytes = ((self.job_bytes as f64 * scale) as usize).clamp(JOB_BYTES_MIN, JOB_BYTES_MAX);
        }
        self.last_done_at = now;
    }
}

impl Job {
    fn is_failing(&self) -> bool {
        self.exchange.retry.failures() > 0
    }

    fn is_all_wanted(&self, tx: &Tx) -> Result<bool> {
        let mut rows: Vec<Row> = self.parts.iter().map(|part| part.row).collect();
        rows.dedup();
        rows.into_iter().try_fold(true, |all, row| Ok(all && tx.downloading().is_wanted(row)?))
    }

    fn ask(&mut self, tx: &Tx, network: &mut Network, now: Moment, id: u64) -> Result<()> {
        let mut ranges: Vec<PartRange> = Vec::new();
        for part in &mut self.parts {
            part.skip_bytes =
                tx.downloading().partial(part.row, part.index)?.len().min(PART_BYTES_MAX) as u16;
            let Wanted { id, index, skip_bytes, .. } = *part;
            match ranges.last_mut() {
                Some(range) if (range.id, range.first + range.count, 0) == (id, index, skip_bytes) => {
                    range.count += 1
                }
                _ => ranges.push(PartRange { id, first: index, count: 1, skip_bytes }),
            }
        }
        // A group's key changes, and after a repair it may be missing for a while.
        let key = tx.incoming().mailbox(&self.mailbox)?.map(|followed| followed.key);
        let ask = Ask {
            owner: Owner::Downloads(id),
            request: Request { mailbox: self.mailbox, op: Op::Parts(ranges) },
            key: key.as_ref(),
            priority: Priority::Part,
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
