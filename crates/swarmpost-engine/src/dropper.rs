//! Asks the swarm to drop what the device has fetched from its own mailbox.

use swarmpost_base::Moment;
use swarmpost_mail::{Error, Result, Tx};
use swarmpost_wire::mail::{Cursor, Fetch, Op, Refusal, Reply, Request};

use crate::exchange::{Exchange, Heard};
use crate::network::{Ask, Network};
use crate::paths::Aim;
use crate::requests::{Class, Owner, Report};
use crate::retry::{Failure, is_final};

#[derive(Default)]
pub(crate) struct Dropper {
    stage: Stage,
    exchange: Exchange,
}

enum Stage {
    /// Something that the device lacks stands in the way, unless it has expired. The oldest item shows whether it has.
    Looking,
    /// With the number of the last item that is known to be gone, and the cursor that was sent.
    Dropping {
        gone: Option<u64>,
        cursor: Cursor,
    },
    /// With how many heads were left because only the swarm has them.
    Done {
        left: u64,
    },
    Refused(Refusal),
}

impl Default for Stage {
    fn default() -> Self {
        Self::Done { left: 0 }
    }
}

impl Dropper {
    pub(crate) fn request(&mut self) {
        *self = Self { stage: Stage::Dropping { gone: None, cursor: Cursor::default() }, ..Self::default() };
    }

    pub(crate) fn is_done(&self) -> Result<bool> {
        match &self.stage {
            Stage::Looking | Stage::Dropping { .. } => Ok(false),
            Stage::Done { left: 0 } => Ok(true),
            Stage::Done { left } => Err(Error::LeftInSwarm(*left)),
            Stage::Refused(refusal) => Err(Error::Declined(refusal.clone())),
        }
    }

    pub(crate) fn forget(&mut self) {
        self.exchange.forget();
    }

    pub(crate) fn timer(&self) -> Option<Moment> {
        self.exchange.due_at().filter(|_| matches!(self.stage, Stage::Looking | Stage::Dropping { .. }))
    }

    pub(crate) fn advance(&mut self, tx: &Tx, network: &mut Network, now: Moment) -> Result<()> {
        if network.link().is_none() || self.timer().is_none_or(|at| at > now) {
            return Ok(());
        }
        let mailbox = tx.identity().mailbox();
        let gone = if let Stage::Dropping { gone, .. } = self.stage { gone } else { None };
        let point = tx.incoming().drop_point(&mailbox, gone.unwrap_or(0))?;
        let (op, class) = if gone.is_none() && point.through < point.cursor.number {
            self.stage = Stage::Looking;
            (Op::Fetch(Fetch { limit: Some(1), ..Fetch::default() }), Class::Mail)
        } else {
            self.stage = Stage::Dropping { gone, cursor: point.cursor };
            (Op::Drop { through: point.through, cursor: point.cursor }, Class::Write)
        };
        let (request, key) = (Request { mailbox, op }, Some(tx.identity().signing_key()));
        let ask =
            Ask { owner: Owner::Dropper, request, key, class, bulk: false, aim: Aim::Leader, spare: true };
        self.exchange.ask(network, now, ask);
        Ok(())
    }

    pub(crate) fn hear(&mut self, tx: &Tx, network: &mut Network, now: Moment, report: Report) -> Result<()> {
        if !self.exchange.awaits(&report) {
            network.close(report.stream);
        }
        let mailbox = tx.identity().mailbox();
        let failure = self.exchange.hear(network, now, report, |reply| {
            self.stage = match (reply, &self.stage) {
                (Reply::Page(page), Stage::Looking) => {
                    Stage::Dropping { gone: Some(page.gone()), cursor: Cursor::default() }
                }
                (Reply::Dropped, Stage::Dropping { .. }) => {
                    Stage::Done { left: tx.incoming().drop_point(&mailbox, 0)?.left }
                }
                _ => return Ok(Heard::Wrong),
            };
            Ok(Heard::Last)
        })?;
        if let Some(Failure::Declined(refusal)) = failure
            && is_final(&refusal)
        {
            if let (Refusal::Diverged, Stage::Dropping { cursor, .. }) = (&refusal, &self.stage) {
                tx.incoming().diverged(&mailbox, *cursor)?;
            }
            self.stage = Stage::Refused(refusal);
        }
        Ok(())
    }
}
