//! The links, and work that waits for them. Nothing here waits: ask again whenever the engine's revision has changed.

use serde::{Deserialize, Serialize};
use swarmpost_base::Now;
use swarmpost_engine::LinkReport;
use swarmpost_mail::{Dropped, Result};
use swarmpost_map::Duty;
use swarmpost_wire::link::Obstacle;

use crate::request::controls;
use crate::{Core, Ticket};

/// How far work on the network has come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Step<T> {
    /// Ask again, with this.
    UnderWay(Ticket),
    /// It has ended.
    Done(T),
}

controls!(
    /// Reads every mailbox to its end, attachments aside. The first call has no ticket.
    fn Fetch((core, now): (&mut Core, Now), ticket: Option<Ticket>) -> Result<Step<()>> {
        Ok(core.rounds.fetch(&mut core.engine, now.moment, ticket)?.map_or(Step::Done(()), Step::UnderWay))
    }

    /// Whether every wanted attachment has come.
    fn IsDownloaded((core, now): (&mut Core, Now)) -> Result<bool> {
        core.engine.check_health()?;
        core.engine.store().read(now.wall, |tx| tx.downloading().is_done())
    }

    /// Whether news is on its way that may take a sender's name from their mail.
    fn IsCheckingSenders((core, now): (&mut Core, Now)) -> Result<bool> {
        is_checking_senders(core, now)
    }

    /// Has refused mail, changes to groups and invitations tried again now.
    fn Retry((core, now): (&mut Core, Now)) -> Result<()> {
        core.commit(now.wall, |tx| tx.retry_refused()).map(|()| core.engine.hurry_groups())
    }

    /// Whether all that waits to be sent is saved, or has been refused since [`Retry`].
    fn IsFlushed((core, _): (&mut Core, Now)) -> Result<bool> {
        core.engine.is_flushed()
    }

    /// Has the swarm drop what this device has fetched from its own mailbox. The first call has no ticket.
    fn DropFetched((core, now): (&mut Core, Now), ticket: Option<Ticket>) -> Result<Step<Dropped>> {
        if core.rounds.own(ticket).is_none() {
            core.engine.store().move_log();
            core.engine.drop_fetched();
        }
        match core.engine.is_dropped()? {
            true => core.engine.store().read(now.wall, |tx| tx.last_drop()).map(Step::Done),
            false => Ok(Step::UnderWay(core.rounds.ticket())),
        }
    }

    /// The link for a duty. Without one, the read link or else the send link.
    fn GetLink((core, _): (&mut Core, Now), duty: Option<Duty>) -> Result<Option<LinkReport>> {
        Ok(duty.map_or_else(|| core.engine.link(), |duty| core.engine.link_for(duty)))
    }

    /// Why dials have failed since a guard last let this device in.
    fn GetObstacle((core, _): (&mut Core, Now)) -> Result<Option<Obstacle>> {
        Ok(core.engine.obstacle().cloned())
    }

    /// About how many seconds are left, while this device waits in a crowded read guard's line. Its sends do not wait there.
    fn GetWaitInLine((core, now): (&mut Core, Now)) -> Result<Option<u64>> {
        Ok(wait_in_line(core, now))
    }

    /// A count that rises with progress on a slow link.
    fn GetSteps((core, _): (&mut Core, Now)) -> Result<u64> {
        Ok(core.engine.steps())
    }

    /// Fails while something that waiting for a link will not mend keeps mail from moving, such as a full disk.
    fn CheckHealth((core, _): (&mut Core, Now)) -> Result<()> {
        core.engine.check_health()
    }

    /// How many pages of the worker's own mailbox this core has passed.
    fn CountOwnPages((core, _): (&mut Core, Now)) -> Result<u64> {
        Ok(core.own_pages)
    }

    /// Moves received mail out of the store's log. If the log were lost after a crash, that mail would be fetched again
    /// under other rows, so do this before noting a row elsewhere.
    fn MoveLog((core, _): (&mut Core, Now)) -> Result<()> {
        core.engine.store().move_log();
        Ok(())
    }
);

/// In whole seconds, and at least one.
pub(super) fn wait_in_line(core: &Core, now: Now) -> Option<u64> {
    core.engine.wait_in_line(now.moment).map(|wait| wait.as_secs() + 1)
}

pub(super) fn is_checking_senders(core: &mut Core, now: Now) -> Result<bool> {
    Ok(core.engine.awaits_word_of_book() || core.read(now.wall, |tx| tx.is_checking_senders())?)
}
