//! Empties the outbox.
//!
//! Each mailbox has one job at a time for its heads, which always starts with the oldest, so that no retry can change
//! their order. Parts go in jobs of their own, behind all text, enough at once to keep the link full.
//! A mailbox with urgent mail goes before all others. The parts of lost files go only while no new mail does.

mod asking;
mod attempt;
mod briefing;
mod hearing;
mod job;
mod turns;

use std::collections::{BTreeMap, BTreeSet};

use swarmpost_base::limits::PART_BYTES_MAX;
use swarmpost_base::{MailboxId, Moment};

use self::briefing::Briefing;
use self::job::{Job, Parts};
use self::turns::Turns;
use crate::alive::Alive;
use crate::network::Network;
use crate::reader::Reader;
use crate::retry::Retry;
use swarmpost_mail::Way;
use swarmpost_mail::{Result, Tx};

const HEAD_JOBS_IN_FLIGHT: usize = 48;
const PART_JOBS_IN_FLIGHT: usize = 24;
/// One on the link and two behind it.
const UNSENT_UPLOADS: usize = 3;
const UNSENT_LOST_UPLOADS: usize = 1;

pub(crate) struct Sender {
    /// Those that only wait for their next try hold no bodies, so every mailbox in the outbox can have one.
    jobs: BTreeMap<u64, Job>,
    jobs_by_mailbox: BTreeSet<(MailboxId, u64)>,
    /// Those with an attempt that is not late.
    flying: BTreeSet<u64>,
    jobs_made: u64,
    /// Mailboxes that may have heads, or parts, that no job has taken.
    heads: Turns,
    parts: Turns,
    /// Those whose next parts are of a lost file, or of a dummy.
    lost_parts: Turns,
    /// The last [`Tx::resend_allowance`].
    allowance: u32,
    /// How many parts each mailbox has taken since it last refused one.
    parts_taken: BTreeMap<MailboxId, usize>,
    /// Groups whose posts are held, unless the mail that is being read says otherwise.
    held: BTreeSet<MailboxId>,
    /// Those whose posts have been refused for that.
    refused_as_held: BTreeSet<MailboxId>,
    briefing: Briefing,
    alive: Alive,
    started: bool,
    /// Whether the whole outbox needs another look.
    pub stale: bool,
    /// Whether no attempt may begin for now.
    pub is_paused: bool,
}

impl Sender {
    pub(crate) fn new() -> Self {
        Self {
            jobs: BTreeMap::new(),
            jobs_by_mailbox: BTreeSet::new(),
            flying: BTreeSet::new(),
            jobs_made: 0,
            heads: Turns::default(),
            parts: Turns::default(),
            lost_parts: Turns::default(),
            allowance: u32::MAX,
            parts_taken: BTreeMap::new(),
            held: BTreeSet::new(),
            refused_as_held: BTreeSet::new(),
            briefing: Briefing::default(),
            alive: Alive::default(),
            started: false,
            stale: true,
            is_paused: false,
        }
    }

    pub(crate) fn wake(&mut self, mailbox: MailboxId) {
        self.heads.join(mailbox);
        self.parts.join(mailbox);
    }

    pub(crate) fn retries(&mut self) -> impl Iterator<Item = &mut Retry> {
        self.jobs.values_mut().map(|job| &mut job.retry)
    }

    /// Whether a person's text, or a file's head, is on its way.
    pub(crate) fn is_sending_heads(&self) -> bool {
        self.flying.iter().any(|id| self.jobs[id].parts.is_none())
    }

    pub(crate) fn timers(&self) -> impl Iterator<Item = Moment> {
        self.jobs
            .values()
            .filter(|job| !job.is_in_flight())
            .map(|job| job.retry.due_at())
            .chain(self.briefing.timers())
    }

    pub(crate) fn advance(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        reader: &mut Reader,
        now: Moment,
    ) -> Result<()> {
        if !std::mem::replace(&mut self.started, true) {
            tx.outgoing().abandon_attempts()?;
        }
        if network.send_link().is_none() || self.is_paused {
            // Time without a link does not count.
            self.briefing = Briefing::default();
            return Ok(());
        }
        let allowance = tx.resend_allowance()?;
        self.stale |= std::mem::replace(&mut self.allowance, allowance) < allowance;
        if std::mem::take(&mut self.stale) {
            tx.outgoing().mailboxes()?.into_iter().for_each(|mailbox| self.wake(mailbox));
            for job in self.jobs.values_mut() {
                if tx.outgoing().is_retry_wanted(&job.mailbox)? {
                    job.retry.restart(now);
                    job.answerer.take_if(|_| !job.just_probed);
                }
            }
        }
        self.jobs.values_mut().try_for_each(|job| job.share_verdict(tx, network))?;
        let urgent = self.put_urgent_first(tx)?;
        // Urgent mail gets its job now, or text whose job was put off would go before it.
        while self.heads.first().is_some_and(|mailbox| urgent.contains(&mailbox)) {
            self.add_next_heads_job();
        }
        let is_due = |job: &Job| !job.is_in_flight() && job.retry.due_at() <= now;
        let mut due: Vec<_> = self.jobs.iter().filter(|(_, job)| is_due(job)).map(|(&id, _)| id).collect();
        due.sort_by_key(|id| !urgent.contains(&self.jobs[id].mailbox));
        // Text that keeps failing lets new text go first.
        let (failing, due): (Vec<_>, Vec<_>) = due.into_iter().partition(|id| {
            let job = &self.jobs[id];
            job.parts.is_none() && job.retry.failures() > 1 && !urgent.contains(&job.mailbox)
        });
        self.try_jobs(tx, network, now, &urgent, due)?;
        self.add_head_jobs(tx, network, now, &urgent)?;
        self.try_jobs(tx, network, now, &urgent, failing)?;
        for group in self.briefing.advance(tx, network, reader, now)? {
            let briefed = self.jobs_for(group).filter(|(_, job)| job.parts.is_none() && is_due(job));
            self.try_jobs(tx, network, now, &urgent, briefed.map(|(id, _)| id).collect())?;
        }
        self.add_part_jobs(tx, network, now, &urgent)?;
        if !self.held.is_empty() && reader.freshen(network, now) {
            for mailbox in std::mem::take(&mut self.held) {
                if tx.outgoing().way(&mailbox)? == Way::Held {
                    tx.outgoing().hold(&mailbox)?;
                    self.refused_as_held.insert(mailbox);
                }
            }
        }
        for mailbox in self.refused_as_held.clone() {
            if tx.outgoing().way(&mailbox)? != Way::Held {
                // That verdict is out of date, so whoever waits for one must wait for the next.
                tx.retry_refused()?;
                self.refused_as_held.remove(&mailbox);
            }
        }
        Ok(())
    }

    fn add_head_jobs(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        urgent: &BTreeSet<MailboxId>,
    ) -> Result<()> {
        while let Some(mailbox) = self.heads.first()
            && self.has_room(network, urgent, &mailbox, false)
        {
            if let Some(id) = self.add_next_heads_job() {
                self.try_job(tx, network, now, id)?;
            }
        }
        Ok(())
    }

    fn add_part_jobs(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        urgent: &BTreeSet<MailboxId>,
    ) -> Result<()> {
        while let Some(mailbox) = self.parts.first().or(self.lost_parts.first().filter(|_| !self.is_sending_new_mail()))
            && self.has_room(network, urgent, &mailbox, true)
            // New mail would wait behind whatever the link has been given.
            && !(self.parts.is_empty() && network.unsent_uploads() >= UNSENT_LOST_UPLOADS)
        {
            match self.untaken_parts(tx, network, now, &mailbox)? {
                Some((place @ ..0, _))
                    if tx.outgoing().is_lost_file(place)? && self.parts.leave().is_some() =>
                {
                    self.lost_parts.join(mailbox)
                }
                Some(parts) => {
                    let id = self.add_job(mailbox, Some(parts));
                    self.try_job(tx, network, now, id)?;
                }
                None => drop(self.parts.leave().or_else(|| self.lost_parts.leave())),
            }
        }
        Ok(())
    }

    /// Mail that keeps failing does not count.
    fn is_sending_new_mail(&self) -> bool {
        let jobs = self.flying.iter().map(|id| &self.jobs[id]).filter(|job| !job.retry.is_persistent());
        jobs.flat_map(|job| &job.attempts).flat_map(|attempt| &attempt.parcels).any(|parcel| parcel.place > 0)
    }

    fn jobs_for(&self, mailbox: MailboxId) -> impl Iterator<Item = (u64, &Job)> {
        self.jobs_by_mailbox.range((mailbox, 0)..=(mailbox, u64::MAX)).map(|(_, id)| (*id, &self.jobs[id]))
    }

    fn try_jobs(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        urgent: &BTreeSet<MailboxId>,
        ids: Vec<u64>,
    ) -> Result<()> {
        for id in ids {
            let Job { mailbox, parts, .. } = &self.jobs[&id];
            if self.has_room(network, urgent, mailbox, parts.is_some()) {
                self.try_job(tx, network, now, id)?;
            }
        }
        Ok(())
    }

    /// Returns the mailboxes with urgent mail.
    fn put_urgent_first(&mut self, tx: &Tx) -> Result<BTreeSet<MailboxId>> {
        let is_idle = self.jobs.is_empty() && self.heads.is_empty() && self.parts.is_empty();
        let urgent = if is_idle { Vec::new() } else { tx.outgoing().urgent()? };
        for &(mailbox, has_parts) in &urgent {
            self.heads.promote(mailbox);
            if has_parts {
                self.parts.promote(mailbox);
            }
        }
        Ok(urgent.into_iter().map(|(mailbox, _)| mailbox).collect())
    }

    fn has_room(
        &self,
        network: &Network,
        urgent: &BTreeSet<MailboxId>,
        mailbox: &MailboxId,
        is_parts: bool,
    ) -> bool {
        let flying =
            || self.flying.iter().map(|id| &self.jobs[id]).filter(|job| job.parts.is_some() == is_parts);
        let is_urgent = |job: &&Job| urgent.contains(&job.mailbox);
        let in_flight = match urgent.contains(mailbox) {
            true if !is_parts => flying().filter(is_urgent).count(),
            // The link takes small onions before larger ones, so they would pass an urgent one that takes texts with it.
            false if !is_parts && flying().filter(is_urgent).any(|job| job.retry.failures() == 0) => {
                return false;
            }
            false if !is_parts && network.is_full_of_text() => return false,
            _ => flying().count(),
        };
        match is_parts {
            true => {
                network.takes_uploads()
                    && in_flight < PART_JOBS_IN_FLIGHT
                    && network.unsent_uploads() < UNSENT_UPLOADS
            }
            false => in_flight < HEAD_JOBS_IN_FLIGHT,
        }
    }

    /// Ends the first mailbox's wait, and gives its heads a job unless they have one.
    fn add_next_heads_job(&mut self) -> Option<u64> {
        let mailbox = self.heads.leave()?;
        let has_job = self.jobs_for(mailbox).any(|(_, job)| job.parts.is_none());
        (!has_job).then(|| self.add_job(mailbox, None))
    }

    fn add_job(&mut self, mailbox: MailboxId, parts: Option<Parts>) -> u64 {
        self.jobs_made += 1;
        self.jobs.insert(self.jobs_made, Job::new(mailbox, parts));
        self.jobs_by_mailbox.insert((mailbox, self.jobs_made));
        self.jobs_made
    }

    /// The next few parts of one message, unless the mailbox's swarm is turning parts down already.
    ///
    /// If they were refused last time, perhaps in another process, one goes alone, and one more for each that is taken.
    fn untaken_parts(
        &self,
        tx: &Tx,
        network: &Network,
        now: Moment,
        mailbox: &MailboxId,
    ) -> Result<Option<Parts>> {
        let mut taken = BTreeSet::new();
        for (_, job) in self.jobs_for(*mailbox) {
            let Some((place, indexes)) = &job.parts else { continue };
            if job.refused || job.retry.due_at() > now {
                return Ok(None);
            }
            taken.extend(indexes.iter().map(|&index| (*place, index)));
        }
        let mut count = (network.batch_bytes() / PART_BYTES_MAX).max(1);
        let mut uploads = tx.outgoing().unsaved_parts(mailbox, taken.len() + count)?;
        uploads.retain(|upload| !taken.contains(&(upload.place, upload.index)));
        if uploads.first().is_some_and(|first| first.refused) {
            count = count.min((1 + self.parts_taken.get(mailbox).unwrap_or(&0)).saturating_sub(taken.len()));
        }
        let is_open = count > 0 && !uploads.is_empty() && tx.outgoing().way(mailbox)? == Way::Open;
        let first = uploads.first().filter(|_| is_open);
        Ok(first.map(|first| {
            let same = uploads.iter().take_while(|upload| upload.place == first.place);
            (first.place, same.take(count).map(|upload| upload.index).collect())
        }))
    }

    fn end_job(&mut self, tx: &Tx, network: &mut Network, id: u64) -> Result<()> {
        let Some(job) = self.jobs.remove(&id) else { return Ok(()) };
        self.jobs_by_mailbox.remove(&(job.mailbox, id));
        self.flying.remove(&id);
        if job.routes > 0 {
            self.wake(job.mailbox);
        }
        job.abandon(tx, network)
    }
}
