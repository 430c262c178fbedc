//! Empties the outbox.
//!
//! Each mailbox has one job at a time for its heads, which always starts with the oldest, so that no retry can change
//! their order. Parts go in jobs of their own, behind all text, enough at once to keep the link full.
//! A mailbox with urgent mail goes before all others. The parts of lost files go only while no new mail does.
//!
//! A relay could deliver a head by any route that it has been given, until that route has been used. So an attempt has
//! certainly stored nothing only once each of its routes has brought a member's answer which says so.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use swarmpost_base::limits::{BATCH_ITEMS_MAX, PART_BYTES_MAX};
use swarmpost_base::{Extras, MailboxId, Moment, NodeId};
use swarmpost_map::EpochName;
use swarmpost_wire::custody::{Stub, requiring};
use swarmpost_wire::link::{Priority, StreamId};
use swarmpost_wire::mail::{ItemId, ItemKind, NotSaved, Op, Refusal, Reply};

use crate::alive::Alive;
use crate::network::{Ask, Network, Sealed};
use crate::paths::Aim;
use crate::reader::Reader;
use crate::requests::{News, Owner, Report};
use crate::retry::{Failure, Retry};
use swarmpost_mail::{Parcel, Verdict, Way};
use swarmpost_mail::{Result, Tx};

const HEAD_JOBS_IN_FLIGHT: usize = 48;
const PART_JOBS_IN_FLIGHT: usize = 24;
/// One on the link and two behind it.
const UNSENT_UPLOADS: usize = 3;
const UNSENT_LOST_UPLOADS: usize = 1;
/// A late attempt is kept beside its retry, and the first answer wins.
const ATTEMPTS_OPEN: usize = 2;
/// Past this, or what the link carries in a round trip, asking whether a body was saved beats sending it again.
const PROBE_ABOVE_BYTES: usize = 12 * 1024;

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
    alive: Alive,
    started: bool,
    /// Whether the whole outbox needs another look.
    pub stale: bool,
}

/// A message's place, and the indexes of some of its parts.
type Parts = (i64, Vec<u16>);

struct Job {
    mailbox: MailboxId,
    /// `None` for the mailbox's heads.
    parts: Option<Parts>,
    attempts: Vec<Attempt>,
    /// An attempt whose first route has stored nothing. The job's next try uses up its spare.
    half_refused: Option<Attempt>,
    /// Whether an attempt has certainly stored nothing. The next is likely to fare the same, so it takes no spare.
    was_turned_down: bool,
    retry: Retry,
    routes: u32,
    just_probed: bool,
    /// The member that answered its last probe, or had no room for it. The budget may not stretch to asking again first.
    answerer: Option<NodeId>,
    /// Whether the swarm has turned it down for want of room or members.
    refused: bool,
    /// Whether the budget has put it off. It then asks first, and goes in small pieces.
    is_thrifty: bool,
    /// Whether it has been called refused for what the probes of other jobs met.
    has_shared_verdict: bool,
}

struct Attempt {
    stream: StreamId,
    parcels: Vec<Parcel>,
    /// Where the request goes. A queue of posts keeps its name when its group moves.
    mailbox: MailboxId,
    /// The epoch that its heads require.
    checked: Option<EpochName>,
    probe: bool,
    /// Whether it is a probe that only looks for a member that is up. Unless it fails, it counts as no try of the mail.
    is_opener: bool,
    late: bool,
    /// For heads that can still be called refused: the route that the guard holds in reserve.
    spare: Option<Box<Sealed>>,
    /// How many items at the start of the onion its first route has saved. They are no longer among the parcels.
    saved_before: usize,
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
            alive: Alive::default(),
            started: false,
            stale: true,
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
        self.jobs.values().filter(|job| !job.is_in_flight()).map(|job| job.retry.due_at())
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
        if network.send_link().is_none() {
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
        while let Some(mailbox) = self.heads.first()
            && self.has_room(network, &urgent, &mailbox, false)
        {
            if let Some(id) = self.add_next_heads_job() {
                self.try_job(tx, network, now, id)?;
            }
        }
        self.try_jobs(tx, network, now, &urgent, failing)?;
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
        let job = Job {
            mailbox,
            parts,
            attempts: Vec::new(),
            half_refused: None,
            was_turned_down: false,
            retry: Retry::default(),
            routes: 0,
            just_probed: false,
            answerer: None,
            refused: false,
            is_thrifty: false,
            has_shared_verdict: false,
        };
        self.jobs.insert(self.jobs_made, job);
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

    /// Makes a job's next attempt, or ends the job if nothing is left of it.
    fn try_job(&mut self, tx: &Tx, network: &mut Network, now: Moment, id: u64) -> Result<()> {
        let job = self.jobs.get_mut(&id).expect("the caller has just seen it");
        job.drop_outdated(tx, network)?;
        if job.use_up_spare(tx, network, now)? {
            self.flying.insert(id);
            return Ok(());
        }
        let way = tx.outgoing().way(&job.mailbox)?;
        if way == Way::Held
            && tx.outgoing().has_mail(&job.mailbox)?
            && self.held.insert(job.mailbox)
            && network.link().is_none()
        {
            network.hurry();
        }
        let mut parcels = if way == Way::Open { job.load(tx, network)? } else { Vec::new() };
        if parcels.is_empty() {
            return self.end_job(tx, network, id);
        }
        if job.attempts.len() >= ATTEMPTS_OPEN {
            job.attempts.remove(0).abandon(tx, network)?;
        }
        // A probe is also the cheap way to learn that a swarm which keeps failing is back.
        // For parts it also shows whether there is room.
        let is_doubtful = !job.attempts.is_empty() || job.retry.failures() > 1 || job.is_thrifty;
        let in_doubt = parcels.iter().filter(|parcel| parcel.tried || is_doubtful);
        let bytes: usize = in_doubt.map(|parcel| parcel.item.body.len()).sum();
        let worth_asking = if job.retry.is_persistent() { PROBE_ABOVE_BYTES / 4 } else { PROBE_ABOVE_BYTES };
        let is_large = bytes > network.round_trip_bytes().clamp(PROBE_ABOVE_BYTES / 4, worth_asking);
        let is_head_refused = job.parts.is_none() && job.retry.is_short_of_room();
        let probe =
            parcels[0].is_question || !job.just_probed && !is_head_refused && (is_large || job.is_thrifty);
        let (mut request, mut key) = tx.outgoing().request(&job.mailbox, &parcels, probe)?;
        let (mailbox, map) = (request.mailbox, network.map().map());
        let is_new = !probe
            && job.parts.is_none()
            && job.attempts.iter().all(|attempt| attempt.probe)
            && parcels.iter().any(|parcel| !parcel.tried);
        let member = job.answerer.or_else(|| self.alive.member(now, map?, &mailbox)).filter(|_| is_new);
        let is_opener = is_new && member.is_none();
        if is_opener {
            parcels.truncate(1);
            (request, key) = tx.outgoing().request(&job.mailbox, &parcels, true)?;
        }
        let probe = probe || is_opener;
        // A swarm judges the room by the parts that come before the last one named.
        if let (Op::Probe(items), Some(last)) = (&mut request.op, parcels.last())
            && let ItemKind::Part { index } = last.item.kind
            && job.retry.is_short_of_room()
            && last.item.body.len() == PART_BYTES_MAX
        {
            items.push(ItemId { id: last.item.id, part: Some(index + 1) });
        }
        let checked = if job.parts.is_none() { checked(tx, network, &mailbox)? } else { None };
        let mut extras = checked.map_or_else(Extras::default, requiring);
        tx.outgoing().disguise(&parcels[0], &mut request, &mut extras)?;
        let ask = Ask {
            owner: Owner::Sender(id),
            request,
            key: key.as_ref(),
            priority: if job.parts.is_some() && !probe { Priority::Part } else { Priority::Text },
            aim: member.map_or(Aim::Leader, Aim::Only),
            spare: true,
        };
        let Some(mut sealed) = network.seal(now, ask, &extras, &mut job.retry) else {
            let is_cheaper = job.retry.awaits_budget()
                && !probe
                && !job.is_thrifty
                && parcels.iter().map(|parcel| parcel.item.body.len()).sum::<usize>() > PROBE_ABOVE_BYTES / 4;
            job.is_thrifty |= is_cheaper;
            return if is_cheaper { self.try_job(tx, network, now, id) } else { Ok(()) };
        };
        let is_refusable = !probe && job.parts.is_none() && parcels.iter().any(|parcel| !parcel.tried);
        if is_refusable && job.was_turned_down {
            sealed.drop_spare();
        }
        let spare = is_refusable.then(|| sealed.spare().map(Box::new)).flatten();
        let Some(stream) = network.send(now, sealed, &job.retry) else { return Ok(()) };
        if !probe {
            tx.outgoing().open_attempt(&parcels)?;
        }
        (job.routes, job.just_probed, job.answerer) = (job.routes + 1, false, None);
        if !is_opener {
            tx.outgoing().count_route(&parcels, job.routes)?;
        }
        job.attempts.push(Attempt {
            stream,
            parcels,
            mailbox,
            checked,
            probe,
            is_opener,
            late: false,
            spare,
            saved_before: 0,
        });
        self.flying.insert(id);
        Ok(())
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

    /// While a mailbox's parts are refused, one part alone keeps trying, since every try is paid for by the byte.
    fn narrow(&mut self, tx: &Tx, network: &mut Network, id: u64) -> Result<()> {
        let mailbox = self.jobs[&id].mailbox;
        self.parts_taken.remove(&mailbox);
        let is_taken = self.jobs_for(mailbox).any(|(other, job)| other != id && job.refused);
        match self.jobs.get_mut(&id) {
            Some(Job { parts: Some(_), .. }) if is_taken => return self.end_job(tx, network, id),
            Some(Job { parts: Some((_, indexes)), refused, .. }) => {
                indexes.truncate(1);
                *refused = true;
            }
            _ => {}
        }
        Ok(())
    }

    pub(crate) fn hear(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        id: u64,
        report: Report,
    ) -> Result<()> {
        let Some(job) = self.jobs.get_mut(&id) else { return Ok(()) };
        let Some(place) = job.attempts.iter().position(|attempt| attempt.stream == report.stream) else {
            return Ok(());
        };
        let stub = report.word().and_then(|word| word.stub());
        let (saved, failure, certain) = match report.news {
            News::Spare => {
                job.routes += 1;
                return tx.outgoing().count_route(&job.attempts[place].parcels, job.routes);
            }
            News::Scrap { .. } => (Vec::new(), Some(Failure::Unsettled), false),
            News::Late => {
                job.attempts[place].late = true;
                if !job.is_in_flight() {
                    self.flying.remove(&id);
                }
                network.fail(now, &mut job.retry, &Failure::Silence, report.hops);
                return Ok(());
            }
            News::Ended { failure } => (Vec::new(), Some(failure), false),
            News::Reply { reply: Reply::Found(found), .. } if job.attempts[place].asks(found.len()) => {
                for (question, found) in job.attempts[place].parcels.iter().zip(found) {
                    tx.outgoing().take_answer(question, found)?;
                }
                self.alive.note(now, report.hops[1]);
                network.succeed(&mut job.retry, 0);
                return self.end_job(tx, network, id);
            }
            News::Reply { reply, alone, .. } => {
                let (saved, failure) = job.attempts[place].interpret(reply);
                let certain = alone && matches!(failure, Some(Failure::Declined(_)));
                (saved, failure, certain)
            }
        };
        let mut attempt = job.attempts.remove(place);
        if failure.is_none() {
            // One answer is enough, and a refusal is certain only when no other attempt is open.
            job.attempts
                .extract_if(.., |other| other.is_opener)
                .for_each(|other| network.close(other.stream));
        }
        if !job.is_in_flight() {
            self.flying.remove(&id);
        }
        network.close(attempt.stream);
        if attempt.is_opener && (failure.is_some() || saved.contains(&true)) {
            tx.outgoing().count_route(&attempt.parcels, job.routes)?;
        }
        let is_outdated =
            failure == Some(Failure::Declined(Refusal::OtherEpoch)) && attempt.is_outdated(tx, network)?;
        let ([_, member], is_served) =
            (report.hops, is_outdated || failure.as_ref().is_none_or(Failure::is_want_of_room));
        job.answerer = is_served.then_some(member);
        if is_served || saved.contains(&true) {
            self.alive.note(now, member);
        } else if let Some(map) = network.map().map() {
            self.alive.forget(map, &attempt.mailbox);
        }
        if certain && attempt.spare.is_some() && !attempt.late && job.attempts.is_empty() {
            // The spare will bring the same answer, which is counted then. Only push-back must be obeyed now.
            if let Some(failure) = failure.as_ref().filter(|it| it.asked_wait().is_some()) {
                network.fail(now, &mut job.retry, failure, report.hops);
            }
            attempt.saved_before = saved.iter().take_while(|is_saved| **is_saved).count();
            for parcel in attempt.parcels.drain(..attempt.saved_before) {
                tx.outgoing().mark_saved(&parcel)?;
                job.keep_stub(tx, network, attempt.mailbox, &parcel, stub)?;
            }
            job.half_refused = Some(attempt);
            return Ok(());
        }
        let certain = certain && attempt.spare.is_none();
        job.was_turned_down |= certain;
        let mut unsaved = Vec::new();
        let bytes = attempt.parcels.iter().map(|parcel| parcel.item.body.len()).sum();
        for (index, parcel) in attempt.parcels.into_iter().enumerate() {
            match saved.get(attempt.saved_before + index) {
                Some(true) => {
                    tx.outgoing().mark_saved(&parcel)?;
                    job.keep_stub(tx, network, attempt.mailbox, &parcel, stub)?;
                }
                _ => unsaved.push(parcel),
            }
        }
        if let Some(Failure::Declined(Refusal::IdTaken(other))) = &failure
            && let Some(head) = unsaved.first()
        {
            // That settles one message, and those behind it go at once.
            tx.outgoing()
                .close_attempt(&unsaved, if certain { Verdict::NotStored } else { Verdict::Unknown })?;
            tx.outgoing().mark_taken(head, *other)?;
            job.keep_stub(tx, network, attempt.mailbox, head, stub)?;
            unsaved.clear();
        }
        if unsaved.is_empty() {
            network.succeed(&mut job.retry, bytes);
            // The swarm takes this mailbox's mail, so its other jobs need not sit out their back-off.
            let mailbox = job.mailbox;
            if let Some((_, indexes)) = job.parts.as_ref().filter(|_| !attempt.probe) {
                *self.parts_taken.entry(mailbox).or_default() += indexes.len();
            }
            for (_, other) in self.jobs_by_mailbox.range((mailbox, 0)..=(mailbox, u64::MAX)) {
                self.jobs.entry(*other).and_modify(|job| job.retry.hurry(now));
            }
            return self.end_job(tx, network, id);
        }
        if !attempt.probe {
            tx.outgoing()
                .close_attempt(&unsaved, if certain { Verdict::NotStored } else { Verdict::Unknown })?;
        }
        let Some(failure) = failure else {
            job.just_probed = true;
            network.prove(&mut job.retry);
            return Ok(());
        };
        // A new epoch or record is news, and no failure. The job goes on once a record has been fetched.
        if let Failure::Declined(refusal) = &failure
            && (is_outdated || tx.groups().take_as_news(&job.mailbox, refusal)?)
        {
            network.succeed(&mut job.retry, bytes);
            return Ok(());
        }
        // A late attempt has been counted as a failure already, and its retry may be under way.
        if !attempt.late {
            network.fail(now, &mut job.retry, &failure, report.hops);
        }
        let (persistent, has_missed_all) = (job.retry.is_persistent(), job.retry.has_missed_all());
        let mailbox = job.mailbox;
        match failure {
            Failure::Declined(Refusal::PartsMissing) => {
                self.parts.join(mailbox);
                tx.outgoing().upload_again(&unsaved[0])
            }
            Failure::Declined(Refusal::Behind) if tx.outgoing().record_changed(&mailbox)? => Ok(()),
            // It says when to try again, and nothing of this mail.
            Failure::Declined(Refusal::Busy { .. }) => Ok(()),
            Failure::Declined(Refusal::Elsewhere(_) | Refusal::Damaged) if !persistent => Ok(()),
            Failure::Declined(refusal) => {
                tx.outgoing().mark_refused(&mailbox, &unsaved, &refusal)?;
                self.narrow(tx, network, id)
            }
            Failure::Member if has_missed_all => {
                tx.outgoing().mark_refused(&mailbox, &unsaved, &Refusal::NoQuorum)
            }
            _ => Ok(()),
        }
    }
}

impl Job {
    fn is_in_flight(&self) -> bool {
        self.attempts.iter().any(|attempt| !attempt.late)
    }

    fn abandon(self, tx: &Tx, network: &mut Network) -> Result<()> {
        self.attempts
            .into_iter()
            .chain(self.half_refused)
            .try_for_each(|attempt| attempt.abandon(tx, network))
    }

    /// Mail that waits behind a swarm's probes is refused when they have missed every member, as its own tries would be.
    fn share_verdict(&mut self, tx: &Tx, network: &Network) -> Result<()> {
        let is_missed = self.attempts.is_empty() && network.is_swarm_missed(&self.retry);
        if !std::mem::replace(&mut self.has_shared_verdict, is_missed) && is_missed {
            tx.outgoing().mark_refused(&self.mailbox, &self.load(tx, network)?, &Refusal::NoQuorum)?;
        }
        Ok(())
    }

    /// Gives up attempts of an earlier epoch. Repeating their heads would put those ahead of any that it lost.
    fn drop_outdated(&mut self, tx: &Tx, network: &mut Network) -> Result<()> {
        for attempt in std::mem::take(&mut self.attempts) {
            match attempt.is_outdated(tx, network)? {
                true => attempt.abandon(tx, network)?,
                false => self.attempts.push(attempt),
            }
        }
        Ok(())
    }

    fn keep_stub(
        &self,
        tx: &Tx,
        network: &Network,
        mailbox: MailboxId,
        parcel: &Parcel,
        stub: Option<Stub>,
    ) -> Result<()> {
        let both = stub.filter(|_| parcel.is_head()).zip(network.map().map());
        both.map_or(Ok(()), |(stub, map)| tx.custody(map).keep(self.mailbox, mailbox, parcel, stub))
    }

    /// Sends a half-refused attempt by its spare route. Returns whether it has.
    fn use_up_spare(&mut self, tx: &Tx, network: &mut Network, now: Moment) -> Result<bool> {
        let Some(mut attempt) = self.half_refused.take() else { return Ok(false) };
        let is_wanted = tx.outgoing().are_waiting(&attempt.parcels)?;
        let spare = attempt.spare.take().filter(|_| is_wanted);
        let Some(stream) = spare.and_then(|spare| network.send(now, *spare, &self.retry)) else {
            return attempt.abandon(tx, network).map(|()| false);
        };
        self.routes += 1;
        tx.outgoing().count_route(&attempt.parcels, self.routes)?;
        self.attempts.push(Attempt { stream, ..attempt });
        Ok(true)
    }

    /// What is left to send. Beside an open attempt it takes nothing new, so that either answer ends the job.
    fn load(&self, tx: &Tx, network: &Network) -> Result<Vec<Parcel>> {
        // What keeps failing goes in small pieces, since every try is paid for by the byte.
        let is_failing = self.is_thrifty || self.retry.is_persistent() && self.attempts.is_empty();
        if let Some((place, indexes)) = &self.parts {
            return indexes
                .iter()
                .filter_map(|&index| tx.outgoing().part_parcel(*place, index).transpose())
                .take(if is_failing { 1 } else { usize::MAX })
                .collect();
        }
        let questions = tx.outgoing().questions(&self.mailbox)?;
        let heads = match self.attempts.iter().rfind(|open| !open.is_opener && !open.is_question()) {
            None if !questions.is_empty() => return Ok(questions),
            Some(open) => open.parcels.iter().map(|parcel| parcel.place).collect(),
            // The rest would only be refused with the first.
            None if self.retry.is_short_of_room() => tx.outgoing().ready_heads(&self.mailbox, 1)?,
            None => tx.outgoing().ready_heads(&self.mailbox, BATCH_ITEMS_MAX)?,
        };
        let (mut parcels, mut bytes) = (Vec::new(), 0);
        for place in heads {
            let Some(parcel) = tx.outgoing().head_parcel(&self.mailbox, place)? else { continue };
            bytes += parcel.item.body.len();
            if bytes > network.batch_bytes().min(if is_failing { PART_BYTES_MAX } else { usize::MAX })
                && !parcels.is_empty()
            {
                break;
            }
            parcels.push(parcel);
        }
        Ok(parcels)
    }
}

fn checked(tx: &Tx, network: &Network, mailbox: &MailboxId) -> Result<Option<EpochName>> {
    network.map().map().map(|map| tx.custody(map).checked(mailbox)).transpose()
}

impl Attempt {
    fn is_outdated(&self, tx: &Tx, network: &Network) -> Result<bool> {
        Ok(self.checked.is_some() && self.checked != checked(tx, network, &self.mailbox)?)
    }

    fn is_question(&self) -> bool {
        self.parcels.iter().any(|parcel| parcel.is_question)
    }

    /// Whether it asks after so many heads.
    fn asks(&self, heads: usize) -> bool {
        self.is_question() && self.parcels.len() == heads
    }

    /// Which parcels a reply shows to be saved, and what went wrong for the others.
    fn interpret(&self, reply: Reply) -> (Vec<bool>, Option<Failure>) {
        match reply {
            Reply::Sent { saved, rest } if !self.probe => {
                let failure = match rest {
                    Some(NotSaved::Refused(refusal)) => Failure::Declined(refusal),
                    Some(NotSaved::Unknown) | None => Failure::Unsettled,
                };
                (vec![true; saved.into()], Some(failure))
            }
            Reply::Probed(saved) if self.probe => (saved, None),
            Reply::Probed(_) if self.parcels.iter().all(Parcel::is_dummy) => {
                (vec![true; self.parcels.len()], None)
            }
            Reply::Declined(refusal) => (Vec::new(), Some(Failure::Declined(refusal))),
            _ => (Vec::new(), Some(Failure::Unsettled)),
        }
    }

    fn abandon(self, tx: &Tx, network: &mut Network) -> Result<()> {
        network.close(self.stream);
        if self.probe { Ok(()) } else { tx.outgoing().close_attempt(&self.parcels, Verdict::Unknown) }
    }
}

/// Mailboxes waiting their turn, each at most once.
#[derive(Default)]
struct Turns {
    order: VecDeque<MailboxId>,
    members: BTreeSet<MailboxId>,
}

impl Turns {
    fn join(&mut self, mailbox: MailboxId) {
        if self.members.insert(mailbox) {
            self.order.push_back(mailbox);
        }
    }

    /// Moves a mailbox to the front, if it is waiting.
    fn promote(&mut self, mailbox: MailboxId) {
        if self.members.contains(&mailbox) {
            self.order.retain(|other| *other != mailbox);
            self.order.push_front(mailbox);
        }
    }

    fn first(&self) -> Option<MailboxId> {
        self.order.front().copied()
    }

    fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    fn leave(&mut self) -> Option<MailboxId> {
        self.order.pop_front().inspect(|mailbox| _ = self.members.remove(mailbox))
    }
}
