//! Asks the swarm to drop what the device has fetched from its own mailbox.

use swarmpost_base::Moment;
use swarmpost_wire::link::StreamId;
use swarmpost_wire::mail::{Cursor, Op, Refusal, Reply, Request};

use crate::network::{Ask, Network};
use crate::paths::Aim;
use crate::requests::{Class, News, Owner, Report};
use crate::retry::{Failure, Retry, is_final};
use swarmpost_mail::{Error, Result, Tx};

#[derive(Default)]
pub(crate) struct Dropper {
    wanted: bool,
    stream: Option<StreamId>,
    retry: Retry,
    refusal: Option<Refusal>,
}

impl Dropper {
    pub(crate) fn request(&mut self) {
        *self = Self { wanted: true, ..Self::default() };
    }

    pub(crate) fn is_done(&self) -> Result<bool> {
        self.refusal.clone().map_or(Ok(!self.wanted), |refusal| Err(Error::Declined(refusal)))
    }

    pub(crate) fn forget(&mut self) {
        self.stream = None;
    }

    pub(crate) fn timer(&self) -> Option<Moment> {
        (self.wanted && self.stream.is_none()).then(|| self.retry.due_at())
    }

    pub(crate) fn advance(&mut self, tx: &Tx, network: &mut Network, now: Moment) -> Result<()> {
        if network.link().is_some() && self.timer().is_some_and(|at| at <= now) {
            let mailbox = tx.identity().mailbox();
            let cursor = Cursor::untagged(tx.fetched_up_to(&mailbox)?);
            let ask = Ask {
                owner: Owner::Dropper,
                request: Request { mailbox, op: Op::Drop { through: cursor.number, cursor } },
                key: Some(tx.identity().signing_key()),
                class: Class::Write,
                bulk: false,
                aim: Aim::Leader,
                spare: true,
            };
            self.stream = network.ask(now, ask, &mut self.retry);
        }
        Ok(())
    }

    pub(crate) fn hear(&mut self, network: &mut Network, now: Moment, report: Report) {
        let failure = match report.news {
            _ if self.stream != Some(report.stream) => return network.close(report.stream),
            News::Spare => return,
            News::Reply { reply: Reply::Dropped, .. } => None,
            News::Reply { reply: Reply::Declined(refusal), .. } => Some(Failure::Declined(refusal)),
            News::Reply { .. } | News::Scrap { .. } => Some(Failure::Unsettled),
            News::Late => Some(Failure::Silence),
            News::Ended { failure, .. } => Some(failure),
        };
        network.close(report.stream);
        self.stream = None;
        match failure {
            None => self.wanted = false,
            Some(Failure::Declined(refusal)) if is_final(&refusal) => {
                (self.wanted, self.refusal) = (false, Some(refusal))
            }
            Some(failure) => network.fail(now, &mut self.retry, &failure, report.hops),
        }
    }
}
