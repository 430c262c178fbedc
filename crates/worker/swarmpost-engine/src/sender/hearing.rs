//! What an answer, or the lack of one, means for the mail.

use swarmpost_base::Moment;
use swarmpost_wire::mail::{Refusal, Reply};

use super::Sender;
use super::attempt::Attempt;
use super::job::Job;
use crate::network::Network;
use crate::requests::{News, Report};
use crate::retry::Failure;
use swarmpost_mail::Verdict;
use swarmpost_mail::{Result, Tx};

impl Sender {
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
            News::Queued => return Ok(()),
            News::Spare => {
                job.routes += 1;
                return tx.outgoing().count_route(&job.attempts[place].parcels, job.routes);
            }
            News::Scrap { .. } | News::Frame(_) => (Vec::new(), Some(Failure::Unsettled), false),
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
        let is_alone = !attempt.late && job.attempts.is_empty();
        if let Some(failure @ Failure::GuardBusy(_)) = &failure
            && attempt.onion.is_some()
            && is_alone
        {
            // The guard could have kept it. Another onion in its place could never be called refused.
            network.fail(now, &mut job.retry, failure, report.hops);
            job.unfinished = Some(Attempt { is_pushed_back: true, ..attempt });
            return Ok(());
        }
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
        let has_spare = attempt.onion.as_ref().is_some_and(|onion| onion.has_spare());
        if certain && has_spare && is_alone {
            attempt.onion = attempt.onion.and_then(|onion| onion.routes_after(1)).map(Box::new);
            // The spare will bring the same answer, which is counted then. Only push-back must be obeyed now.
            if let Some(failure) = failure.as_ref().filter(|it| it.asked_wait().is_some()) {
                network.fail(now, &mut job.retry, failure, report.hops);
            }
            attempt.saved_before = saved.iter().take_while(|is_saved| **is_saved).count();
            for parcel in attempt.parcels.drain(..attempt.saved_before) {
                tx.outgoing().mark_saved(&parcel)?;
                job.keep_stub(tx, network, attempt.mailbox, &parcel, stub)?;
            }
            job.unfinished = Some(attempt);
            return Ok(());
        }
        let certain = certain && !has_spare;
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
            // One member's word. The others may be serving.
            Failure::Declined(Refusal::Elsewhere(_) | Refusal::Damaged | Refusal::NoQuorum)
                if !persistent =>
            {
                Ok(())
            }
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
