//! The work on one mailbox's heads, or on a few parts of one message.

use swarmpost_base::limits::{BATCH_ITEMS_MAX, PART_BYTES_MAX};
use swarmpost_base::{MailboxId, Moment, NodeId};
use swarmpost_wire::custody::Stub;
use swarmpost_wire::mail::Refusal;

use super::attempt::Attempt;
use crate::network::Network;
use crate::retry::Retry;
use swarmpost_mail::Parcel;
use swarmpost_mail::{Result, Tx};

/// A message's place, and the indexes of some of its parts.
pub(super) type Parts = (i64, Vec<u16>);

pub(super) struct Job {
    pub mailbox: MailboxId,
    /// `None` for the mailbox's heads.
    pub parts: Option<Parts>,
    pub attempts: Vec<Attempt>,
    /// An attempt that has stored nothing so far, and has routes left. The job's next try uses those up.
    pub unfinished: Option<Attempt>,
    /// Whether an attempt has certainly stored nothing. The next is likely to fare the same, so it takes no spare.
    pub was_turned_down: bool,
    pub retry: Retry,
    pub routes: u32,
    pub just_probed: bool,
    /// The member that answered its last probe, or had no room for it. The budget may not stretch to asking again first.
    pub answerer: Option<NodeId>,
    /// Whether the swarm has turned it down for want of room or members.
    pub refused: bool,
    /// Whether the budget has put it off. It then asks first, and goes in small pieces.
    pub is_thrifty: bool,
    /// Whether it has been called refused for what the probes of other jobs met.
    pub has_shared_verdict: bool,
}

impl Job {
    pub(super) fn new(mailbox: MailboxId, parts: Option<Parts>) -> Self {
        Self {
            mailbox,
            parts,
            attempts: Vec::new(),
            unfinished: None,
            was_turned_down: false,
            retry: Retry::default(),
            routes: 0,
            just_probed: false,
            answerer: None,
            refused: false,
            is_thrifty: false,
            has_shared_verdict: false,
        }
    }

    pub(super) fn is_in_flight(&self) -> bool {
        self.attempts.iter().any(|attempt| !attempt.late)
    }

    pub(super) fn abandon(self, tx: &Tx, network: &mut Network) -> Result<()> {
        self.attempts.into_iter().chain(self.unfinished).try_for_each(|attempt| attempt.abandon(tx, network))
    }

    /// Mail that waits behind a swarm's probes is refused when they have missed every member, as its own tries would be.
    pub(super) fn share_verdict(&mut self, tx: &Tx, network: &Network) -> Result<()> {
        let is_missed =
            self.attempts.is_empty() && self.unfinished.is_none() && network.is_swarm_missed(&self.retry);
        if !std::mem::replace(&mut self.has_shared_verdict, is_missed) && is_missed {
            tx.outgoing().mark_refused(&self.mailbox, &self.load(tx, network)?, &Refusal::NoQuorum)?;
        }
        Ok(())
    }

    /// Gives up attempts of an earlier epoch. Repeating their heads would put those ahead of any that it lost.
    pub(super) fn drop_outdated(&mut self, tx: &Tx, network: &mut Network) -> Result<()> {
        for attempt in std::mem::take(&mut self.attempts) {
            match attempt.is_outdated(tx, network)? {
                true => attempt.abandon(tx, network)?,
                false => self.attempts.push(attempt),
            }
        }
        Ok(())
    }

    pub(super) fn keep_stub(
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

    /// Sends an unfinished attempt by the routes that it has left, or has it wait its turn. Returns whether there is one.
    pub(super) fn finish_attempt(&mut self, tx: &Tx, network: &mut Network, now: Moment) -> Result<bool> {
        let Some(attempt) = self.unfinished.take() else { return Ok(false) };
        let is_wanted = tx.outgoing().are_waiting(&attempt.parcels)? && !attempt.is_outdated(tx, network)?;
        let sealed = attempt.onion.as_ref().filter(|_| is_wanted).and_then(|onion| onion.routes_after(0));
        if sealed
            .as_ref()
            .is_some_and(|it| attempt.is_pushed_back && !network.readmit(now, it, &mut self.retry))
        {
            self.unfinished = Some(attempt);
            return Ok(true);
        }
        let Some(stream) = sealed.and_then(|sealed| network.send(now, sealed, &self.retry)) else {
            return attempt.abandon(tx, network).map(|()| false);
        };
        self.routes += 1;
        tx.outgoing().count_route(&attempt.parcels, self.routes)?;
        self.attempts.push(Attempt { stream, is_pushed_back: false, ..attempt });
        Ok(true)
    }

    /// What is left to send. Beside an open attempt it takes nothing new, so that either answer ends the job.
    pub(super) fn load(&self, tx: &Tx, network: &Network) -> Result<Vec<Parcel>> {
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
