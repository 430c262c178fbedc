//! Asks the swarm to drop what the device has fetched from its own mailbox, and finds out what is gone already.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::{MailboxId, Moment};
use swarmpost_mail::social::{Access, TaskName};
use swarmpost_mail::{DropPoint, Error, Result, Tx};
use swarmpost_wire::link::Priority;
use swarmpost_wire::mail::{Cursor, Fetch, Op, Refusal, Reply, Request};

use crate::exchange::{Exchange, Heard};
use crate::keeper::Keeper;
use crate::network::{Ask, Network};
use crate::paths::Aim;
use crate::requests::{Owner, Report};
use crate::retry::{Failure, Retry, is_final};

/// How often a device that stays connected asks after held files whose time is up.
const LOOK_INTERVAL: Duration = Duration::from_hours(1);

#[derive(Default)]
pub(crate) struct Dropper {
    stage: Stage,
    exchange: Exchange,
    /// The cursor when the drop was asked for. A drop may outlast its caller, and must take no later mail. By the tag the
    /// swarm turns it down once a loss has given those numbers to other mail.
    last: Option<Cursor>,
    pub awaits_list: bool,
}

enum Stage {
    /// Something that the device lacks stands in the way, unless it has expired. The oldest item shows whether it has.
    Looking,
    /// With the number of the last item that is known to be gone, and what was asked for.
    Dropping {
        gone: Option<u64>,
        point: Option<DropPoint>,
    },
    /// With how many heads were left because only the swarm has them.
    Done {
        left: u64,
    },
    Refused(Refusal),
    ListRefused(Refusal),
}

impl Default for Stage {
    fn default() -> Self {
        Self::Done { left: 0 }
    }
}

impl Dropper {
    pub(crate) fn retry(&mut self) -> &mut Retry {
        &mut self.exchange.retry
    }

    pub(crate) fn request(&mut self) {
        *self = Self { stage: Stage::Dropping { gone: None, point: None }, ..Self::default() };
    }

    pub(crate) fn is_done(&self) -> Result<bool> {
        match &self.stage {
            Stage::Looking | Stage::Dropping { .. } => Ok(false),
            Stage::Done { left: 0 } => Ok(true),
            Stage::Done { left } => Err(Error::LeftInSwarm(*left)),
            Stage::Refused(refusal) => Err(Error::Declined(refusal.clone())),
            Stage::ListRefused(refusal) => Err(Error::ListRefused(refusal.clone())),
        }
    }

    pub(crate) fn forget(&mut self) {
        self.exchange.forget();
    }

    pub(crate) fn timer(&self) -> Option<Moment> {
        self.exchange.due_at().filter(|_| matches!(self.stage, Stage::Looking | Stage::Dropping { .. }))
    }

    pub(crate) fn advance(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        keeper: &Keeper,
        now: Moment,
    ) -> Result<()> {
        let mailbox = tx.identity().mailbox();
        let last = match (self.last, &self.stage) {
            (Some(last), _) => last,
            (None, Stage::Dropping { .. }) => {
                *self.last.insert(tx.incoming().drop_point(&mailbox, 0)?.cursor)
            }
            (None, _) => return Ok(()),
        };
        if network.link().is_none() || self.timer().is_none_or(|at| at > now) {
            return Ok(());
        }
        // The list is under no mailbox's quota, so a full mailbox never holds this up.
        let awaited = tx.groups().before_drop()?;
        self.awaits_list = awaited.is_some();
        if self.awaits_list {
            // A drop that has been asked for may have been made, and cannot be called refused.
            let is_asked = matches!(self.stage, Stage::Dropping { point: Some(_), .. });
            if let Some(refusal) =
                keeper.list_refusal().filter(|_| awaited == Some(TaskName::List) && !is_asked)
            {
                self.stage = Stage::ListRefused(refusal);
            }
            return Ok(());
        }
        let gone = if let Stage::Dropping { gone, .. } = self.stage { gone } else { None };
        let point = tx.incoming().drop_point(&mailbox, gone.unwrap_or(0))?;
        let (op, priority) = if gone.is_none() && point.through < point.cursor.number {
            self.stage = Stage::Looking;
            (Op::Fetch(what_is_gone()), Priority::Newest)
        } else {
            self.stage = Stage::Dropping { gone, point: Some(DropPoint { cursor: last, ..point }) };
            (Op::Drop { through: point.through.min(last.number), cursor: last }, Priority::Text)
        };
        // Under a lock the phrase drops mail, but reads only a revoked mailbox.
        let is_read_key = matches!(self.stage, Stage::Looking) && tx.access()? != Access::Revoked;
        let reader = tx.incoming().mailbox(&mailbox)?.filter(|_| is_read_key);
        let signer = reader.map_or_else(|| tx.drop_key(), |reader| Ok(reader.key))?;
        let (request, key) = (Request { mailbox, op }, Some(&signer));
        let ask = Ask { owner: Owner::Dropper, request, key, priority, aim: Aim::Leader, spare: true };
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
                    tx.incoming().lose_gone_files(&mailbox, &page)?;
                    Stage::Dropping { gone: Some(page.gone()), point: None }
                }
                (Reply::Dropped, Stage::Dropping { point: Some(point), .. }) => {
                    tx.incoming().dropped(point)?;
                    Stage::Done { left: point.left }
                }
                _ => return Ok(Heard::Wrong),
            };
            Ok(Heard::Last)
        })?;
        if let Some(Failure::Declined(refusal)) = failure
            && is_final(&refusal)
        {
            if let (Refusal::Diverged, Stage::Dropping { point: Some(point), .. }) = (&refusal, &self.stage) {
                tx.incoming().diverged(&mailbox, point.cursor)?;
            }
            self.stage = Stage::Refused(refusal);
        }
        Ok(())
    }
}

/// A page from a mailbox's start says how many items are gone, and needs none of its own.
fn what_is_gone() -> Fetch {
    Fetch { limit: Some(0), ..Fetch::default() }
}

/// Finds out which held files have expired or been dropped, and when the rest will. They lie behind the cursor, so no other page says.
/// It also asks whether the backlog of a group that the worker is out of has expired.
#[derive(Default)]
pub(crate) struct Lookout {
    /// Whether a fetch waits for a new round.
    is_wanted: bool,
    last_round: Option<Moment>,
    pub exchanges: BTreeMap<MailboxId, Exchange>,
}

impl Lookout {
    pub(crate) fn request(&mut self) {
        self.is_wanted = true;
    }

    pub(crate) fn is_done(&self) -> bool {
        !self.is_wanted && self.exchanges.is_empty()
    }

    pub(crate) fn advance(&mut self, tx: &Tx, network: &mut Network, now: Moment, stays: bool) -> Result<()> {
        let is_wanted = std::mem::take(&mut self.is_wanted);
        if is_wanted || (stays && self.last_round.is_none_or(|last| now >= last + LOOK_INTERVAL)) {
            let only_overdue = self.last_round.replace(now).is_some() && !is_wanted;
            for mailbox in tx.incoming().doubtful_files(only_overdue)? {
                self.exchanges.entry(mailbox).or_default();
            }
        }
        let due = self.exchanges.iter().filter(|(_, exchange)| exchange.is_due(now));
        for mailbox in Vec::from_iter(due.map(|(mailbox, _)| *mailbox)) {
            if let Some(item) = tx.incoming().awaited_expiry(&mailbox)?
                && !tx.incoming().holds_files(&mailbox)?
            {
                let (owner, request) =
                    (Owner::Reader(mailbox), Request { mailbox, op: Op::Probe(vec![item]) });
                let ask = Ask {
                    owner,
                    request,
                    key: None,
                    priority: Priority::Text,
                    aim: Aim::Leader,
                    spare: false,
                };
                self.exchanges.entry(mailbox).or_default().ask(network, now, ask);
                continue;
            }
            let Some(stored) = tx.incoming().mailbox(&mailbox)? else {
                self.exchanges.remove(&mailbox);
                tx.incoming().bar_files(&mailbox)?;
                continue;
            };
            let span = tx.incoming().span_of_held(&mailbox)?;
            let request =
                Request { mailbox, op: Op::Fetch(Fetch { record: stored.record, span, ..what_is_gone() }) };
            let (owner, key) = (Owner::Reader(mailbox), Some(&stored.key));
            let ask = Ask { owner, request, key, priority: Priority::Part, aim: Aim::Any, spare: false };
            self.exchanges.entry(mailbox).or_default().ask(network, now, ask);
        }
        Ok(())
    }

    pub(crate) fn awaits(&self, mailbox: &MailboxId, report: &Report) -> bool {
        self.exchanges.get(mailbox).is_some_and(|exchange| exchange.awaits(report))
    }

    pub(crate) fn hear(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        now: Moment,
        mailbox: MailboxId,
        report: Report,
    ) -> Result<()> {
        let exchange = self.exchanges.entry(mailbox).or_default();
        let failure = exchange.hear(network, now, report, |reply| match reply {
            Reply::Page(page) => tx.incoming().take_look(&mailbox, &page).map(|()| Heard::Last),
            Reply::Probed(held) if held == [false] => {
                tx.incoming().take_expiry(&mailbox).map(|()| Heard::Last)
            }
            Reply::Probed(_) => Ok(Heard::Last),
            Reply::Record(_) => tx.incoming().bar_files(&mailbox).map(|()| Heard::Last),
            _ => Ok(Heard::Wrong),
        })?;
        let is_over = match failure {
            Some(Failure::Declined(Refusal::NotOwner)) => tx.incoming().bar_files(&mailbox).map(|()| true)?,
            Some(Failure::Declined(refusal)) => is_final(&refusal),
            Some(_) => false,
            None => !exchange.is_open(),
        };
        if is_over {
            self.exchanges.remove(&mailbox);
        }
        Ok(())
    }
}
