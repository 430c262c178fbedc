//! Nobody tells a group of the staff's own making that a member has been revoked. So posts to one wait until the device
//! has read the staff's book. That names no worker, so it does not put the post off as a read of their mailbox would.
//! Likewise a group is read before a post, if its record is too old to show that somebody has left.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmpost_base::{MailboxId, Moment, WallTime};
use swarmpost_mail::{Result, Tx};

use crate::network::Network;
use crate::reader::Reader;

/// The posts go after this long, or the loss of the book's swarm would stop them.
const WAIT_MAX: Duration = Duration::from_secs(10);
/// The same for urgent ones, and while the news is known to be late. A plain `send` outlasts it.
const SHORT_WAIT: Duration = Duration::from_secs(2);
/// A try that is put off for longer is briefed again.
const FRESH_FOR_MS: u64 = 5000;
/// A wait that is overrun by more than this was slept through.
const OVERRUN_MAX: Duration = Duration::from_secs(1);

struct Wait {
    began: Moment,
    /// The same by the clock which runs on in a sleep.
    began_at: WallTime,
    length: Duration,
    /// It is renewed only once, so that a machine which always lags still posts.
    is_renewed: bool,
}

impl Wait {
    fn length(&self, is_urgent: bool) -> Duration {
        if is_urgent { SHORT_WAIT } else { self.length }
    }

    fn is_slept_through(&self, wall: WallTime, is_urgent: bool) -> bool {
        Duration::from_millis(self.began_at.0.abs_diff(wall.0)) > self.length(is_urgent) + OVERRUN_MAX
    }
}

#[derive(Default)]
pub(super) struct Briefing {
    /// The groups whose posts wait.
    waiting: BTreeMap<MailboxId, Wait>,
    /// Those whose next try may go, each with since when. That is by the clock which runs on in a sleep.
    briefed: BTreeMap<MailboxId, WallTime>,
    /// Those for which the news has yet to be asked for.
    due: Vec<MailboxId>,
}

impl Briefing {
    /// Whether the next try of the mail for `mailbox` must wait. [`Briefing::advance`] then says when it need not.
    pub(super) fn holds(&mut self, tx: &Tx, now: Moment, mailbox: MailboxId) -> Result<bool> {
        let holds = self.briefed.get(&mailbox).is_none_or(|at| at.0.abs_diff(tx.wall().0) > FRESH_FOR_MS)
            && (tx.groups().depends_on_book(&mailbox.0)?
                || tx.groups().mailbox_with_notes(&mailbox.0)?.is_some())
            && !tx.outgoing().ready_heads(&mailbox, 1)?.is_empty();
        if holds && !self.waiting.contains_key(&mailbox) {
            let length = if tx.groups().is_news_late()? { SHORT_WAIT } else { WAIT_MAX };
            self.waiting.insert(mailbox, Wait { began: now, began_at: tx.wall(), length, is_renewed: false });
            self.due.push(mailbox);
        }
        Ok(holds)
    }

    /// Hears that posts have left, or cannot. The next try is briefed anew.
    pub(super) fn spend(&mut self, mailbox: &MailboxId) {
        self.briefed.remove(mailbox);
    }

    /// Asks for the news if more posts have begun to wait, and returns the groups whose wait has ended.
    pub(super) fn advance(
        &mut self,
        tx: &Tx,
        network: &mut Network,
        reader: &mut Reader,
        now: Moment,
    ) -> Result<Vec<MailboxId>> {
        if self.waiting.is_empty() {
            return Ok(Vec::new());
        }
        let urgent = tx.outgoing().urgent()?;
        let is_urgent = |group| urgent.iter().any(|(mailbox, _)| *mailbox == group);
        // Time asleep is no silence of the book's, and an answer from before it is old.
        for (&group, wait) in &mut self.waiting {
            if !wait.is_renewed && wait.is_slept_through(tx.wall(), is_urgent(group)) {
                *wait = Wait { began: now, began_at: tx.wall(), length: WAIT_MAX, is_renewed: true };
                self.due.push(group);
            }
        }
        for group in std::mem::take(&mut self.due) {
            if network.link().is_none() {
                network.hurry();
            }
            // A follower of the all-staff list is told of each change.
            let is_told = tx.all_staff_mailbox()?.is_some_and(|list| reader.is_following(&list));
            if !is_told && tx.groups().depends_on_book(&group.0)? {
                tx.ask_for_revocations()?;
            }
            tx.groups().mailbox_with_notes(&group.0)?.iter().for_each(|mailbox| reader.want(now, mailbox));
        }
        let mut ended = Vec::new();
        for (&group, wait) in &self.waiting {
            let is_coming = tx.groups().depends_on_book(&group.0)? && tx.are_revocations_coming()?
                || tx
                    .groups()
                    .mailbox_with_notes(&group.0)?
                    .is_some_and(|mailbox| reader.is_unread(&mailbox));
            if !is_coming || wait.began + SHORT_WAIT <= now {
                tx.groups().set_news_late(is_coming)?;
            }
            ended.extend((!is_coming || now >= wait.began + wait.length(is_urgent(group))).then_some(group));
        }
        self.waiting.retain(|group, _| !ended.contains(group));
        self.briefed.extend(ended.iter().map(|group| (*group, tx.wall())));
        Ok(ended)
    }

    pub(super) fn timers(&self) -> impl Iterator<Item = Moment> {
        self.waiting.values().flat_map(|wait| [wait.began + SHORT_WAIT, wait.began + wait.length])
    }
}
