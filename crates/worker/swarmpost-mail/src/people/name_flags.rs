//! A name's **flag** is a record that exists only once that name no longer leads to a certain person or group.
//!
//! A message checks its name by the flag. A read of the list just before it would show a swarm that holds both who is
//! sending. A flag's mailbox is asked about for no other purpose, so nothing ties it to the worker.
//!
//! A flag is raised both before and after the list is written. So its absence proves that the name has not moved since
//! the sender last read the list, unless its shard has begun an epoch since then, or its lease may have run out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, ShardId, WallTime, codec};
use swarmpost_group::account::{AccountRecord, AccountState, Fact, NameHash};
use swarmpost_group::tracker::is_time_to_repeat;
use swarmpost_map::{EpochName, Map};
use swarmpost_store::Setting;
use swarmpost_wire::held::Held;
use swarmpost_wire::mail::Op;
use swarmpost_wire::record::{Known, Shelves};

use crate::social::{Task, TaskName, Urgency};
use crate::{Result, Tx};

const OWED: Setting<BTreeSet<Flag>> = Setting::new("flags to raise");
/// A flag is never lowered, so only the list can say that its name has come back.
const RAISED: Setting<BTreeSet<Flag>> = Setting::new("raised flags");
const HORIZON: Setting<Horizon> = Setting::new("horizon of flags");
/// Far less than a record's lease, since a device's clock may be slow.
const HORIZON_AGE_MAX: Duration = Duration::from_hours(90 * 24);

/// What the device knew before its last read of the list. That read covers any flag which had been lost by then.
#[derive(Default, Serialize, Deserialize)]
struct Horizon {
    at: WallTime,
    /// Each shard's epoch in the map.
    published: Vec<EpochName>,
    /// Others, which the shards themselves have named. After a restore the map in hand is wrong.
    heard: BTreeMap<ShardId, EpochName>,
}

impl Horizon {
    fn covers(&self, shard: ShardId, epoch: EpochName, now: WallTime) -> bool {
        self.heard.get(&shard).or(self.published.get(shard.0 as usize)) == Some(&epoch)
            && (now - self.at).max(self.at - now) < HORIZON_AGE_MAX
    }

    fn moved_to(&self, map: &Map, at: WallTime) -> Self {
        let published =
            Vec::from_iter((0..map.shards.len() as u32).map(|it| map.epochs(ShardId(it)).current()));
        let mut heard = self.heard.clone();
        heard.retain(|shard, _| published.get(shard.0 as usize) == self.published.get(shard.0 as usize));
        Self { at, published, heard }
    }
}

/// The secret from which a flag's keys come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Flag([u8; 32]);

impl std::fmt::Debug for Flag {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Flag")
    }
}

impl Tx<'_> {
    pub(crate) fn flag(&self, name: NameHash, owner: PublicKey) -> Flag {
        Flag(self.identity().derive_secret("swarmpost 6 flag of a name", &codec::encode(&(name, owner))))
    }

    /// The flags that say nothing any more. `None` if no flag can stand in for the list.
    pub(crate) fn spent_flags(&self) -> Result<Option<BTreeSet<Flag>>> {
        // Others raise flags only once the list shows this device.
        let can_stand_in = self.groups().is_list_in_step()? && self.devices().all_raise_flags()?;
        Ok(if can_stand_in { Some(self.setting(RAISED)?.unwrap_or_default()) } else { None })
    }

    /// Hears that a read of the list is about to leave, under this `map`.
    pub fn note_list_asked(&self, map: &Map) -> Result<()> {
        let old = self.setting(HORIZON)?.unwrap_or_default();
        let new = old.moved_to(map, self.wall());
        let is_news = new.published != old.published || is_time_to_repeat(old.at, new.at);
        // The doubt keeps flags from counting until the answer has come.
        if is_news && self.groups().is_list_in_doubt()? { self.set_setting(HORIZON, &new) } else { Ok(()) }
    }

    /// Hears the `epoch` in which a flag's shard answers, and has the list read if that flag may have been lost.
    pub fn hear_epoch_of_flag(&self, map: &Map, mailbox: &MailboxId, epoch: EpochName) -> Result<()> {
        let (old, shard) = (self.setting(HORIZON)?.unwrap_or_default(), map.shard_of(mailbox));
        if old.covers(shard, epoch, self.wall()) {
            return Ok(());
        }
        let mut new = old.moved_to(map, self.wall());
        new.heard.insert(shard, epoch);
        self.set_setting(HORIZON, &new).and_then(|()| self.groups().read_list_again())
    }

    /// Hears that the list has taken these facts. Their flags may have been raised long before, and lost since.
    pub(crate) fn raise_flags_again(&self, facts: &AccountState) -> Result<()> {
        self.owe(self.flags_of(facts)?)
    }

    /// Hears that these facts are about to go on the list, or that a device which raises no flags may have put them there.
    pub(crate) fn owe_flags(&self, facts: &AccountState) -> Result<()> {
        self.owe(self.unraised_flags(facts)?)
    }

    fn owe(&self, more: BTreeSet<Flag>) -> Result<()> {
        let owed = self.setting(OWED)?.unwrap_or_default();
        if more.is_subset(&owed) { Ok(()) } else { self.set_setting(OWED, &(&owed | &more)) }
    }

    /// The flags that these facts call for, and that this device has not seen raised.
    pub(crate) fn unraised_flags(&self, facts: &AccountState) -> Result<BTreeSet<Flag>> {
        Ok(&self.flags_of(facts)? - &self.setting(RAISED)?.unwrap_or_default())
    }

    /// One for each former owner of the names that these facts decide, if the worker has other devices.
    pub(crate) fn flags_of(&self, facts: &AccountState) -> Result<BTreeSet<Flag>> {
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
        Ok(flags)
    }

    /// A sync fails without the flags only if the list waits for them.
    pub(crate) fn flag_tasks(&self, list_waits: bool) -> Result<Vec<(TaskName, Urgency)>> {
        let (awaited, owed) = (self.awaited_flags()?, self.setting(OWED)?);
        let urgency = if list_waits { Urgency::Plain } else { Urgency::Optional };
        let reads = awaited.into_iter().flatten().map(|flag| (TaskName::ReadFlag(flag), Urgency::Plain));
        let writes = owed.into_iter().flatten().map(|flag| (TaskName::RaiseFlag(flag), urgency));
        Ok(reads.chain(writes).collect())
    }

    pub(crate) fn read_flag_task(&self, flag: Flag) -> Result<Option<Task>> {
        if !self.awaited_flags()?.is_some_and(|awaited| awaited.contains(&flag)) {
            return Ok(None);
        }
        let op = Op::GetRecord(Known { id: Default::default(), shelves: Shelves::ALL });
        let task = Task::new(TaskName::ReadFlag(flag), AccountRecord::apart(flag.0).mailbox(), op, None);
        Ok(Some(task.ending_name_check(self.last_name_check()?)))
    }

    pub(crate) fn raise_flag_task(&self, flag: Flag) -> Result<Option<Task>> {
        let is_owed = self.setting(OWED)?.is_some_and(|owed| owed.contains(&flag));
        let keys = AccountRecord::apart(flag.0);
        // Only its being there counts, but a record must hold something.
        let record = keys.with(&Held::default(), &AccountState::from_iter([Fact::Device([0; 16])]));
        let put = record.filter(|_| is_owed).and_then(|record| record.upload(0, Shelves::default()).pop());
        let task = |op| Task::new(TaskName::RaiseFlag(flag), keys.mailbox(), op, Some(keys.key().clone()));
        Ok(put.map(|put| task(Op::PutRecord(put.into()))))
    }

    /// A flag that was seen raised may have been lost since. Each is then raised again with the next write of its name.
    pub(crate) fn forget_raised_flags(&self) -> Result<()> {
        Ok(self.db.remove_setting(RAISED)?)
    }

    /// The same for one name, which the worker is moving.
    pub(crate) fn forget_flags_of(&self, name: NameHash) -> Result<()> {
        let Some(mut raised) = self.setting(RAISED)? else { return Ok(()) };
        for claim in self.claims_by_hash(&name)?.0 {
            raised.remove(&self.flag(name, claim.owner));
        }
        self.set_setting(RAISED, &raised)
    }

    pub(crate) fn note_raised(&self, flag: Flag) -> Result<()> {
        let [mut owed, mut raised] =
            [self.setting(OWED)?, self.setting(RAISED)?].map(Option::unwrap_or_default);
        owed.remove(&flag);
        raised.insert(flag);
        self.changes.borrow_mut().groups = true;
        self.set_setting(OWED, &owed).and_then(|()| self.set_setting(RAISED, &raised))
    }
}
