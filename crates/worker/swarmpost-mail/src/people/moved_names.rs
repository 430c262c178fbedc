//! Releases up to 0.6.0 let a name move. So a store from one of them reads the worker's list once before anything leaves,
//! and stops what waits under a name that another device had moved.

use std::collections::BTreeSet;

use swarmpost_base::{MailboxId, PublicKey, codec};
use swarmpost_envelope::Address;
use swarmpost_group::account::AccountState;
use swarmpost_group::{Cause, Wish};
use swarmpost_store::{Among, Loss, Phase, Problem, Setting, Stage};

use super::contacts::About;
use crate::table::{Kind, Table};
use crate::{Result, Row, State, Tx};

/// Until that read: the first row of the mail that has been written since the upgrade.
const UNSETTLED: Setting<Row> = Setting::new("names are unsettled");
/// What 0.6.0 had waiting under a name. A message's subject is 0 and its row.
const CHECKS: Table<Check> = Table::new(Kind::NameCheck);
const RELEASED_SETTINGS: [Setting<()>; 4] = [
    Setting::new("last check of names"),
    Setting::new("flags to raise"),
    Setting::new("raised flags"),
    Setting::new("horizon of flags"),
];

/// Its number, its subject, and each name with whom it led to.
type Check = (u64, (u8, Row), BTreeSet<(String, PublicKey)>);

/// Why a message with [`Loss::NameMoved`] has failed.
pub const NAME_MOVED: &str = "you had given that name to another person or group, on another device";

impl Tx<'_> {
    /// An upgrade. A second device may have been restored from the phrase, so a device that knows of none reads too.
    pub(crate) fn unsettle_names(&self) -> Result<()> {
        RELEASED_SETTINGS.into_iter().try_for_each(|name| self.db.remove_setting(name))?;
        let has_names = !self.db.conversations().list::<About>(Among::Named)?.is_empty();
        if !self.are_names_settled()? || !has_names && CHECKS.count(self)? == 0 {
            return Ok(());
        }
        self.set_setting(UNSETTLED, &self.db.messages().next_row()?)
    }

    /// Whether mail and changes to groups need not wait for that read.
    pub fn are_names_settled(&self) -> Result<bool> {
        Ok(self.setting(UNSETTLED)?.is_none())
    }

    /// Hears that the list has been read.
    pub(crate) fn settle_names(&self) -> Result<()> {
        if self.are_names_settled()? {
            return Ok(());
        }
        let waiting = self.db.outbox().mailboxes()?;
        self.changes.borrow_mut().outbox.extend(waiting);
        CHECKS.clear(self)?;
        Ok(self.db.remove_setting(UNSETTLED)?)
    }

    /// Hears `news` from other devices, before conversations are named after it.
    pub(crate) fn stop_misaddressed(&self, news: &AccountState) -> Result<()> {
        let Some(first_new) = self.setting(UNSETTLED)? else { return Ok(()) };
        let mut former = BTreeSet::new();
        for claim in news.claims().filter(|claim| claim.version > 0) {
            let holder = match (self.db.conversations().named(claim.name)?, claim.text()) {
                (None, Some(name)) => self.staff().colleague_called(name)?,
                (holder, _) => holder,
            };
            // A claim that has ended is no move if the name is still its holder's.
            let now = self.claims_by_hash(&claim.name)?.holder();
            former.extend(holder.filter(|holder| *holder != claim.owner && now != Some(*holder)));
        }
        former.iter().try_for_each(|former| self.stop_for(former, first_new))
    }

    fn stop_for(&self, former: &PublicKey, first_new: Row) -> Result<()> {
        for row in self.db.outbox().rows_for(&MailboxId(*former))? {
            let is_by_name = row >= first_new || CHECKS.get(self, &codec::encode(&(0u8, row)))?.is_some();
            if let Some(queued) = self.db.outbox().get(row)?.filter(|_| is_by_name) {
                let loss = if queued.stage == Stage::Queued { Loss::NameMoved } else { Loss::NameMovedSince };
                self.outgoing().end(row, Phase::Failed, State::Failed)?;
                self.db.messages().lose(row, loss)?;
            }
        }
        for one in self.unqueued()?.into_iter().filter(|one| one.conversation == *former) {
            let problem = Problem { text: format!("Not sent: {NAME_MOVED}."), is_location: false };
            self.update_unqueued(one.id, |one| one.problem = Some(problem))?;
        }
        for (group, _) in self.db.conversations().list::<About>(Among::Groups)? {
            let is_held = |wish: &Wish| match wish {
                Wish::Release(..) | Wish::Close(..) | Wish::Renew | Wish::Reopen | Wish::KeepRoll => false,
                _ => group == *former || wish.people().contains(&Address(*former)),
            };
            self.groups()
                .step_in(&group, |tracker, cx| _ = tracker.hold_wishes(cx, Cause::NameMoved, is_held))?;
        }
        Ok(())
    }
}
