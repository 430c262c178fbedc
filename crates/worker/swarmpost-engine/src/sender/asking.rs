//! A job's next attempt: the mail itself, or a probe before it.

use swarmpost_base::limits::PART_BYTES_MAX;
use swarmpost_base::{Extras, Moment};
use swarmpost_wire::custody::requiring;
use swarmpost_wire::link::Priority;
use swarmpost_wire::mail::{ItemId, ItemKind, Op};

use super::Sender;
use super::attempt::{Attempt, checked};
use crate::network::{Ask, Network};
use crate::paths::Aim;
use crate::requests::Owner;
use swarmpost_mail::Way;
use swarmpost_mail::{Result, Tx};

/// A late attempt is kept beside its retry, and the first answer wins.
const ATTEMPTS_OPEN: usize = 2;
/// Past this, or what the link carries in a round trip, asking whether a body was saved beats sending it again.
const PROBE_ABOVE_BYTES: usize = 12 * 1024;

impl Sender {
    /// Makes a job's next attempt, or ends the job if nothing is left of it.
    pub(super) fn try_job(&mut self, tx: &Tx, network: &mut Network, now: Moment, id: u64) -> Result<()> {
        let job = self.jobs.get_mut(&id).expect("the caller has just seen it");
        job.drop_outdated(tx, network)?;
        let way = tx.outgoing().way(&job.mailbox)?;
        let mut through = i64::MAX;
        if job.parts.is_none() && way == Way::Open {
            let Some(place) = self.briefing.clears(tx, now, job.mailbox)? else { return Ok(()) };
            through = place;
        } else if job.unfinished.is_some() && tx.groups().needs_news(&job.mailbox.0)? {
            // It may be sealed for somebody whom the news has just shown to be out.
            return if way == Way::Held { self.end_job(tx, network, id) } else { Ok(()) };
        }
        if job.finish_attempt(tx, network, now)? {
            self.flying.extend(job.is_in_flight().then_some(id));
            return Ok(());
        }
        if way == Way::Held
            && tx.outgoing().has_mail(&job.mailbox)?
            && self.held.insert(job.mailbox)
            && network.link().is_none()
        {
            network.hurry();
        }
        let mut parcels = if way == Way::Open { job.load(tx, network)? } else { Vec::new() };
        parcels.retain(|parcel| parcel.is_question || parcel.place <= through);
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
        let may_be_refused =
            is_new && (!network.is_all_clear(now, &mailbox) || tx.outgoing().was_refused(&parcels[0])?);
        let member =
            job.answerer.or_else(|| self.alive.member(now, map?, &mailbox)).filter(|_| may_be_refused);
        let is_opener = may_be_refused && member.is_none();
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
        if parcels[0].is_again() {
            extras.set(swarmpost_wire::custody::AGAIN, &());
        }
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
        let onion = sealed.routes_after(0).filter(|_| is_refusable).map(Box::new);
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
            onion,
            is_pushed_back: false,
            saved_before: 0,
        });
        self.flying.insert(id);
        Ok(())
    }
}
