//! Fetches attachments, oldest first, on bulk streams that yield to text.
//!
//! Several requests are open at once, and the guard serves them in turn, so the link stays full while one of them is
//! lost, answered slowly or replaced. Asking ahead costs nothing on the link, since only what is sent can be wasted.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use swarmpost_base::limits::{BATCH_ITEMS_MAX, PART_BYTES_MAX};
use swarmpost_base::{MailboxId, MessageId, Moment};
use swarmpost_envelope::MailboxKeys;
use swarmpost_wire::link::StreamId;
use swarmpost_wire::mail::{Op, PartRange, Reply, Request};

use crate::network::{Ask, Network};
use crate::paths::Aim;
use crate::requests::{Class, News, Owner, Report};
use crate::retry::{Failure, Retry};
use swarmpost_mail::{Result, Row, Tx};

const STREAMS: usize = 3;
/// Jobs that wait for another try leave their stream to others, up to this many.
const JOBS_MAX: usize = 12;
const JOB_BYTES_MIN: usize = 2 * PART_BYTES_MAX;
const JOB_BYTES_FIRST: usize = 6 * PART_BYTES_MAX;
const JOB_BYTES_MAX: usize = 32 * PART_BYTES_MAX;
/// A job should last about this long, which is several times what it takes to replace one.
const JOB_TIME: Duration = Duration::from_secs(6);
const ROWS_PER_LOOK: u32 = 64;

pub(crate) struct Downloads {
    /// Whether the store may want parts that no job has.
    pub stale: bool,
    jobs: BTreeMap<u64, Job>,
    jobs_made: u64,
    job_bytes: usize,
    last_done_at: Moment,
}

struct Job {
    keys: MailboxKeys,
    /// In the order in which they are asked for, and so will come.
    parts: VecDeque<Wanted>,
    bytes: usize,
    stream: Option<StreamId>,
    retry: Retry,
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
        self.jobs.values_mut().map(|job| &mut job.retry)
    }

    pub(crate) fn timers(&self) -> impl Iterator<Item = Moment> {
        self.jobs.values().filter(|job| job.stream.is_none()).map(|job| job.retry.due_at())
    }

    pub(crate) fn advance(&mut self, tx: &Tx, network: &mut Network, now: Moment) -> Result<()> {
        if network.link().is_none() {
            return Ok(());
        }
        for (&id, job) in &mut self.jobs {
            // Low-data mode, or a deletion, stops a download at once.
            if self.stale && !job.is_all_wanted(tx)? {
                job.parts.clear();
                job.stream.take().into_iter().for_each(|stream| network.close(stream));
            } else if job.stream.is_none() && job.retry.due_at() <= now {
                job.ask(tx, network, now, id)?;
            }
        }
        self.jobs.retain(|_, job| !job.parts.is_empty());
        while self.stale
            && self.jobs.len() < JOBS_MAX
            && self.jobs.values().filter(|job| job.stream.is_some()).count() < STREAMS
        {
            match self.next_job(tx)? {
                Some(mut job) => {
                    self.jobs_made += 1;
                    job.ask(tx, network, now, self.jobs_made)?;
                    self.jobs.insert(self.jobs_made, job);
                }
                None => self.stale = false,
            }
        }
        Ok(())
    }

    /// The oldest parts that no job has, all from one mailbox.
    fn next_job(&self, tx: &Tx) -> Result<Option<Job>> {
        let is_taken = |row, index| {
            self.jobs.values().flat_map(|job| &job.parts).any(|part| part.row == row && part.index == index)
        };
        let (mut mailbox, mut parts, mut bytes): (Option<MailboxId>, _, _) = (None, VecDeque::new(), 0);
        let mut after = Row(0);
        'full: while mailbox.is_none() {
            let rows = tx.wanted_downloads(after, ROWS_PER_LOOK)?;
            let Some(&last) = rows.last() else { break };
            after = last;
            for row in rows {
                let Some(lack) =
                    tx.lack(row)?.filter(|lack| mailbox.is_none_or(|chosen| chosen == lack.mailbox))
                else {
                    continue;
                };
                for (index, part_bytes) in lack.parts.into_iter().filter(|&(index, _)| !is_taken(row, index))
                {
                    (mailbox, bytes) = (Some(lack.mailbox), bytes + part_bytes);
                    parts.push_back(Wanted { row, id: lack.id, index, skip_bytes: 0 });
                    if bytes >= self.job_bytes || parts.len() == BATCH_ITEMS_MAX {
                        break 'full;
                    }
                }
            }
        }
        let Some(mailbox) = mailbox else { return Ok(None) };
        Ok(Some(Job {
            keys: tx.mailbox(&mailbox)?.keys,
            parts,
            bytes,
            stream: None,
            retry: Retry::default(),
        }))
    }

    pub(crate) fn hear(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        id: u64,
        report: Report,
    ) -> Result<()> {
        let Some(job) = self.jobs.get_mut(&id).filter(|job| job.stream == Some(report.stream)) else {
            return Ok(());
        };
        let failure = match (report.news, job.parts.front().copied()) {
            (News::Spare, _) => return Ok(()),
            (News::Reply { reply: Reply::Part { id: message, index, body }, .. }, Some(next))
                if (message, index) == (next.id, next.index) =>
            {
                let body = body.map(|rest| next.resume(tx, &rest)).transpose()?;
                tx.store_part(next.row, index, body.as_deref(), next.skip_bytes > 0)?;
                network.succeed(&mut job.retry);
                job.parts.pop_front();
                if job.parts.is_empty() {
                    network.close(report.stream);
                    self.finish(now, id, report.started);
                }
                return Ok(());
            }
            (News::Reply { reply: Reply::Declined(refusal), .. }, _) => Failure::Declined(refusal),
            (News::Scrap { id, index, body }, Some(next)) if (id, index) == (next.id, next.index) => {
                return tx.store_scrap(next.row, index, &next.resume(tx, &body)?);
            }
            (News::Reply { .. } | News::Scrap { .. }, _) => Failure::Unsettled,
            (News::Late, _) => Failure::Silence,
            (News::Ended { failure, .. }, _) => failure,
        };
        network.close(report.stream);
        network.fail(now, &mut job.retry, &failure, report.hops);
        job.stream = None;
        if matches!(failure, Failure::Declined(_)) && job.retry.failures() > 1 {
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
    fn is_all_wanted(&self, tx: &Tx) -> Result<bool> {
        let mut rows: Vec<Row> = self.parts.iter().map(|part| part.row).collect();
        rows.dedup();
        rows.into_iter().try_fold(true, |all, row| Ok(all && tx.is_wanted(row)?))
    }

    fn ask(&mut self, tx: &Tx, network: &mut Network, now: Moment, id: u64) -> Result<()> {
        let mut ranges: Vec<PartRange> = Vec::new();
        for part in &mut self.parts {
            part.skip_bytes = tx.scrap(part.row, part.index)?.len().min(PART_BYTES_MAX) as u16;
            let Wanted { id, index, skip_bytes, .. } = *part;
            match ranges.last_mut() {
                Some(range) if (range.id, range.first + range.count, 0) == (id, index, skip_bytes) => {
                    range.count += 1
                }
                _ => ranges.push(PartRange { id, first: index, count: 1, skip_bytes }),
            }
        }
        let ask = Ask {
            owner: Owner::Downloads(id),
            request: Request { mailbox: self.keys.mailbox(), op: Op::Parts(ranges) },
            key: Some(self.keys.signing_key()),
            class: Class::Bulk,
            bulk: true,
            aim: Aim::Any,
            spare: true,
        };
        self.stream = network.ask(now, ask, &mut self.retry);
        Ok(())
    }
}

impl Wanted {
    /// What was here of the part, followed by `rest`.
    fn resume(&self, tx: &Tx, rest: &[u8]) -> Result<Vec<u8>> {
        let mut body = if self.skip_bytes > 0 { tx.scrap(self.row, self.index)? } else { Vec::new() };
        body.truncate(self.skip_bytes.into());
        body.extend_from_slice(rest);
        Ok(body)
    }
}
