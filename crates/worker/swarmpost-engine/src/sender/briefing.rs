//! Only an admin can shut a stolen device out of a group, and word of one waits in the admin's own mailbox, or in the
//! staff's book. So an admin's posts wait until those have been read.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmpost_base::{MailboxId, Moment};
use swarmpost_mail::{Result, Tx};

use crate::network::Network;
use crate::reader::Reader;

/// The posts go after this long with no mail coming, or the loss of the admin's own swarm would stop them.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// An urgent post, or a change to the group, waits no longer than this in all.
pub(crate) const HASTY_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Briefing {
    /// The groups whose posts wait, each with since when.
    waiting: BTreeMap<MailboxId, Moment>,
    /// Those whose next posts may go.
    briefed: BTreeSet<MailboxId>,
    is_due: bool,
    /// Whether the worker's own mail is pushed, and none is left to read.
    is_following: bool,
    /// How many pages of it had come, and when that last changed.
    progress: (u64, Moment),
}

impl Briefing {
    /// Whether new mail for `mailbox` must wait. [`Briefing::advance`] then says when it need not.
    pub(super) fn holds(&mut self, tx: &Tx, now: Moment, mailbox: MailboxId) -> Result<bool> {
        let holds = !self.is_following
            && !self.briefed.contains(&mailbox)
            && tx.groups().answers_for_others(&mailbox.0)?
            && !tx.outgoing().ready_heads(&mailbox, 1)?.is_empty();
        if holds && !self.waiting.contains_key(&mailbox) {
            self.waiting.insert(mailbox, now);
            self.is_due = true;
        }
        Ok(holds)
    }

    /// Hears that posts have left. The next ones are briefed anew.
    pub(super) fn spend(&mut self, mailbox: &MailboxId) {
        self.briefed.remove(mailbox);
    }

    /// Asks for the news, if more posts have begun to wait.
    pub(super) fn ask(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        reader: &mut Reader,
        now: Moment,
    ) -> Result<()> {
        if !std::mem::take(&mut self.is_due) {
            return Ok(());
        }
        if network.link().is_none() {
            network.hurry();
        }
        reader.reading(&tx.identity().mailbox()).into_iter().for_each(|own| own.want(now));
        tx.ask_for_revocations()
    }

    /// Returns the groups whose wait has ended.
    pub(super) fn advance(&mut self, tx: &Tx, reader: &mut Reader, now: Moment) -> Result<Vec<MailboxId>> {
        let own = reader.reading(&tx.identity().mailbox());
        self.is_following = own.as_ref().is_some_and(|own| own.is_following());
        if self.waiting.is_empty() {
            return Ok(Vec::new());
        }
        if let Some(own) = own.as_ref().filter(|own| own.pages != self.progress.0) {
            self.progress = (own.pages, now);
        }
        let is_read =
            own.is_none_or(|own| own.stuck.is_some() || !own.is_wanted()) && !tx.are_revocations_coming()?;
        let urgent = tx.outgoing().urgent()?;
        let is_over = |group: &MailboxId, since: &mut Moment| {
            is_read
                || now >= self.progress.1.max(*since) + SILENCE_MAX
                || now >= *since + HASTY_WAIT && urgent.iter().any(|(mailbox, _)| mailbox == group)
        };
        let ended = Vec::from_iter(self.waiting.extract_if(.., is_over).map(|(group, _)| group));
        self.briefed.extend(&ended);
        Ok(ended)
    }

    pub(super) fn timers(&self) -> impl Iterator<Item = Moment> {
        self.waiting
            .values()
            .flat_map(|&since| [since + HASTY_WAIT, self.progress.1.max(since) + SILENCE_MAX])
    }
}
