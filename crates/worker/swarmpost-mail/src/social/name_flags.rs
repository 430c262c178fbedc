//! A name's **flag** is a record that exists only once that name no longer leads to a certain person or group.
//!
//! A message checks its name by the flag. A read of the list just before it would show a swarm that holds both who is
//! sending. A flag's mailbox is asked about for no other purpose, so nothing ties it to the worker.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, codec};
use swarmpost_group::account::{AccountRecord, AccountState, Fact, NameHash};
use swarmpost_store::Setting;
use swarmpost_wire::held::Held;
use swarmpost_wire::mail::Op;
use swarmpost_wire::record::{Known, Shelves};

use super::{Task, TaskName, Urgency};
use crate::{Result, Tx};

const OWED: Setting<BTreeSet<Flag>> = Setting::new("flags to raise");
/// A flag is never lowered, so only the list can say that its name has come back.
const RAISED: Setting<BTreeSet<Flag>> = Setting::new("raised flags");

/// The secret from which a flag's keys come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Flag([u8; 32]);

impl std::fmt::Debug for Flag {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Flag")
    }
}

impl Tx<'_> {
    pub(super) fn flag(&self, name: NameHash, owner: PublicKey) -> Flag {
        Flag(self.identity().derive_secret("swarmpost 6 flag of a name", &codec::encode(&(name, owner))))
    }

    /// The flags that say nothing any more. `None` if no flag can stand in for the list.
    pub(super) fn spent_flags(&self) -> Result<Option<BTreeSet<Flag>>> {
        // Others raise flags only once the list shows this device.
        let can_stand_in = self.groups().is_list_in_step()? && self.devices().all_raise_flags()?;
        Ok(if can_stand_in { Some(self.setting(RAISED)?.unwrap_or_default()) } else { None })
    }

    /// Hears that these facts are about to go on the list, or that a device which raises no flags may have put them there.
    pub(super) fn owe_flags(&self, facts: &AccountState) -> Result<()> {
        let (owed, more) = (self.setting(OWED)?.unwrap_or_default(), self.unraised_flags(facts)?);
        if more.is_subset(&owed) { Ok(()) } else { self.set_setting(OWED, &(&owed | &more)) }
    }

    /// The flags that these facts call for, and that this device has not seen raised.
    pub(super) fn unraised_flags(&self, facts: &AccountState) -> Result<BTreeSet<Flag>> {
        let mut flags = BTreeSet::new();
        if !self.has_other_devices()? {
            return Ok(flags);
        }
        for decided in facts.claims().filter(|claim| claim.version > 0) {
            let claims = self.claims_by_hash(&decided.name)?;
            let colleagues = decided.text().map_or(Ok(Vec::new()), |name| self.staff().keys_called(name))?;
            let owners = claims.0.iter().map(|claim| claim.owner).chain(colleagues);
            flags.extend(
                owners.filter(|it| Some(*it) != claims.holder()).map(|it| self.flag(decided.name, it)),
            );
        }
        Ok(&flags - &self.setting(RAISED)?.unwrap_or_default())
    }

    /// A sync fails without the flags only if the list waits for them.
    pub(super) fn flag_tasks(&self, list_waits: bool) -> Result<Vec<(TaskName, Urgency)>> {
        let (awaited, owed) = (self.awaited_flags()?, self.setting(OWED)?);
        let urgency = if list_waits { Urgency::Plain } else { Urgency::Optional };
        let reads = awaited.into_iter().flatten().map(|flag| (TaskName::ReadFlag(flag), Urgency::Plain));
        let writes = owed.into_iter().flatten().map(|flag| (TaskName::RaiseFlag(flag), urgency));
        Ok(reads.chain(writes).collect())
    }

    pub(super) fn read_flag_task(&self, flag: Flag) -> Result<Option<Task>> {
        if !self.awaited_flags()?.is_some_and(|awaited| awaited.contains(&flag)) {
            return Ok(None);
        }
        let op = Op::GetRecord(Known { id: Default::default(), shelves: Shelves::ALL });
        let task = Task::new(TaskName::ReadFlag(flag), AccountRecord::apart(flag.0).mailbox(), op, None);
        Ok(Some(task.ending_name_check(self.last_name_check()?)))
    }

    pub(super) fn raise_flag_task(&self, flag: Flag) -> Result<Option<Task>> {
        let is_owed = self.setting(OWED)?.is_some_and(|owed| owed.contains(&flag));
        let keys = AccountRecord::apart(flag.0);
        // Only its being there counts, but a record must hold something.
        let record = keys.with(&Held::default(), &AccountState::from_iter([Fact::Device([0; 16])]));
        let put = record.filter(|_| is_owed).and_then(|record| record.upload(0, Shelves::default()).pop());
        let task = |op| Task::new(TaskName::RaiseFlag(flag), keys.mailbox(), op, Some(keys.key().clone()));
        Ok(put.map(|put| task(Op::PutRecord(put.into()))))
    }

    /// A flag that was seen raised may have been lost since. Each is then raised again with the next write of its name.
    pub(super) fn forget_raised_flags(&self) -> Result<()> {
        Ok(self.db.remove_setting(RAISED)?)
    }

    /// The same for one name, which the worker is moving.
    pub(super) fn forget_flags_of(&self, name: NameHash) -> Result<()> {
        let Some(mut raised) = self.setting(RAISED)? else { return Ok(()) };
        for claim in self.claims_by_hash(&name)?.0 {
            raised.remove(&self.flag(name, claim.owner));
        }
        self.set_setting(RAISED, &raised)
    }

    pub(super) fn note_raised(&self, flag: Flag) -> Result<()> {
        let [mut owed, mut raised] =
            [self.setting(OWED)?, self.setting(RAISED)?].map(Option::unwrap_or_default);
        owed.remove(&flag);
        raised.insert(flag);
        self.changes.borrow_mut().groups = true;
        self.set_setting(OWED, &owed).and_then(|()| self.set_setting(RAISED, &raised))
    }
}
