//! What is addressed by a name waits for the worker's list, if another of their devices may have moved that name.
//!
//! Only a read that begins afterwards will do. If it shows that the name has moved, the mail fails, or the change is held.
//! For a message, its name's [flag](super::name_flags) is read instead, and the list only if that is raised.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, codec};
use swarmpost_envelope::{Address, WrittenAddress};
use swarmpost_group::account::AccountState;
use swarmpost_group::{Cause, Wish};
use swarmpost_store::{Loss, Phase, Problem, Setting, Stage};

use crate::social::Flag;
use crate::table::{Kind, Table};
use crate::{Result, Row, State, Tx};

const CHECKS: Table<Check> = Table::new(Kind::NameCheck);
const LAST: Setting<u64> = Setting::new("last check of names");
/// Each answer for a flag goes through all checks, so more than these wait for one read of the list.
const CHECKS_BY_FLAG_MAX: u32 = 256;

/// Why a message with [`Loss::NameMoved`] has failed.
pub const NAME_MOVED: &str =
    "you have removed that name on another device, or given it to another person or group";

/// What a name can be typed for. New variants go at the end.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Addressed {
    /// A message in the outbox.
    Message(Row),
    /// One that is still to be packed.
    Unqueued(u64),
    /// The changes that wait for a group.
    Changes(PublicKey),
    /// A conversation on which a command is about to act.
    Command(PublicKey),
}

#[derive(Serialize, Deserialize)]
struct Check {
    number: u64,
    subject: Addressed,
    /// Each with whom it led to.
    names: BTreeSet<(String, PublicKey)>,
}

impl Tx<'_> {
    /// Has `subject` wait until the list shows that each of `names` still leads where it did here. Addresses need no check.
    pub fn check_names(&self, subject: Addressed, mut names: Vec<(String, PublicKey)>) -> Result<()> {
        names.retain(|(name, _)| name.parse::<WrittenAddress>().is_err());
        if names.is_empty() || !self.has_other_devices()? || self.has_left_before(subject)? {
            return Ok(());
        }
        for (name, _) in &mut names {
            *name = self.name_in(name)?;
        }
        let (key, number) = (codec::encode(&subject), self.last_name_check()? + 1);
        let earlier = CHECKS.get(self, &key)?.map(|check| check.names).unwrap_or_default();
        CHECKS.put(
            self,
            &key,
            &Check { number, subject, names: earlier.into_iter().chain(names).collect() },
        )?;
        self.changes.borrow_mut().groups = true;
        self.set_setting(LAST, &number)
    }

    /// Whether it only repeats a message that is on its way, or was saved. That has had its check.
    fn has_left_before(&self, subject: Addressed) -> Result<bool> {
        let Addressed::Message(row) = subject else { return Ok(false) };
        Ok(self.db.deliveries().was_saved(row)? || self.db.outbox().get(row)?.is_some_and(|it| it.routes > 0))
    }

    /// Hears that an unqueued message has been queued.
    pub(crate) fn pass_name_check_on(&self, unqueued: u64, row: Row) -> Result<()> {
        let check = CHECKS.get(self, &codec::encode(&Addressed::Unqueued(unqueued)))?;
        check.map_or(Ok(()), |check| self.check_names(Addressed::Message(row), Vec::from_iter(check.names)))
    }

    /// Whether [`Tx::check_names`] still has it wait.
    pub fn awaits_name_check(&self, subject: Addressed) -> Result<bool> {
        Ok(self.has_name_checks()? && CHECKS.get(self, &codec::encode(&subject))?.is_some())
    }

    /// Leaves out the first item of the outbox that waits for a check, and all behind it.
    pub(crate) fn keep_checked<T>(&self, mut items: Vec<T>, place: impl Fn(&T) -> i64) -> Result<Vec<T>> {
        for index in 0..if self.has_name_checks()? { items.len() } else { 0 } {
            if let Some(queued) = self.db.outbox().at(place(&items[index]))?
                && self.awaits_name_check(Addressed::Message(queued.row))?
            {
                items.truncate(index);
                break;
            }
        }
        Ok(items)
    }

    pub(crate) fn has_name_checks(&self) -> Result<bool> {
        Ok(!CHECKS.is_empty(self)?)
    }

    /// The number of the last check that a read of the list ends, if it begins now.
    pub(crate) fn last_name_check(&self) -> Result<u64> {
        match self.setting(LAST)? {
            Some(last) => Ok(last),
            // A repair may have lost it.
            None => Ok(CHECKS.all(self)?.iter().map(|check| check.number).max().unwrap_or(0)),
        }
    }

    /// The flags that can end all checks. `None` if the list must be read.
    pub(crate) fn awaited_flags(&self) -> Result<Option<BTreeSet<Flag>>> {
        let checks = CHECKS.some(self, CHECKS_BY_FLAG_MAX + 1)?;
        if checks.is_empty() || checks.len() > CHECKS_BY_FLAG_MAX as usize {
            return Ok(checks.is_empty().then(BTreeSet::new));
        }
        let Some(spent) = self.spent_flags()? else { return Ok(None) };
        Ok(checks.iter().map(|check| self.flag_for(check).filter(|flag| !spent.contains(flag))).collect())
    }

    fn flag_for(&self, check: &Check) -> Option<Flag> {
        // A command goes on to write the list, and must outrank what is there, whichever clock dated that.
        let is_simple =
            check.names.len() == 1 && matches!(check.subject, Addressed::Message(_) | Addressed::Unqueued(_));
        check.names.first().filter(|_| is_simple).map(|(name, owner)| self.flag(self.name_hash(name), *owner))
    }

    /// Ends those up to number `last`: all after a read of the list, or those of a `flag` that is not raised.
    pub(crate) fn end_name_checks(&self, last: u64, flag: Option<Flag>) -> Result<()> {
        let is_ended = |it: &Check| it.number <= last && (flag.is_none() || self.flag_for(it) == flag);
        for Check { subject, names, .. } in CHECKS.all(self)?.into_iter().filter(is_ended) {
            CHECKS.remove(self, &codec::encode(&subject))?;
            if let Addressed::Message(_) = subject {
                self.changes.borrow_mut().outbox.extend(names.iter().map(|(_, key)| MailboxId(*key)));
            }
        }
        Ok(())
    }

    /// Stops what waits under a name that this `news` from other devices has moved.
    pub(crate) fn stop_misaddressed(&self, news: &AccountState) -> Result<()> {
        let changed = BTreeSet::from_iter(news.claims().map(|claim| claim.name));
        for Check { subject, names, .. } in if changed.is_empty() { Vec::new() } else { CHECKS.all(self)? } {
            for (name, key) in names.iter().filter(|(name, _)| changed.contains(&self.name_hash(name))) {
                // Somebody who has only been renamed is still who was meant.
                let is_anothers =
                    self.claims(name)?.0.iter().any(|it| it.owner != *key && it.text().is_some());
                if is_anothers || self.name_of(&Address(*key))?.is_none() {
                    self.stop(subject, key)?;
                }
            }
        }
        Ok(())
    }

    fn stop(&self, subject: Addressed, former: &PublicKey) -> Result<()> {
        match subject {
            Addressed::Message(row) => {
                if let Some(queued) = self.db.outbox().get(row)?.filter(|it| it.mailbox.0 == *former) {
                    let loss =
                        if queued.stage == Stage::Queued { Loss::NameMoved } else { Loss::NameMovedSince };
                    self.outgoing().end(row, Phase::Failed, State::Failed)?;
                    self.db.messages().lose(row, loss)?;
                }
                Ok(())
            }
            Addressed::Unqueued(id) => self.update_unqueued(id, |one| {
                one.problem = Some(Problem { text: format!("Not sent: {NAME_MOVED}."), is_location: false })
            }),
            // It looks the name up again.
            Addressed::Command(_) => Ok(()),
            Addressed::Changes(group) => {
                let is_held = |wish: &Wish| match wish {
                    Wish::Release(..) | Wish::Close(..) | Wish::Renew | Wish::SetTimer(_) | Wish::Reopen => {
                        false
                    }
                    _ => group == *former || wish.people().contains(&Address(*former)),
                };
                self.groups()
                    .step_in(&group, |tracker, cx| _ = tracker.hold_wishes(cx, Cause::NameMoved, is_held))
            }
        }
    }
}
