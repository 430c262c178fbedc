//! Stubs on their way into a backup and out of it. A restored device then keeps custody as a copy of its home would.

use serde::{Deserialize, Serialize};
use swarmpost_base::ShardId;
use swarmpost_map::EpochName;
use swarmpost_store::Setting;

use super::decoys::COVERED;
use super::{Known, Saved};
use crate::{Result, Row, Tx};

/// Set from when a backup has brought stubs until they have been checked.
pub(super) const UNCHECKED: Setting<()> = Setting::new("has unchecked stubs");

/// What a device has made of the shards' epochs.
#[derive(Serialize, Deserialize)]
pub(crate) struct Checked {
    /// Each with whether it was in doubt.
    shards: Vec<(ShardId, Known, bool)>,
    covered: Vec<EpochName>,
}

/// A message's stub.
#[derive(Serialize, Deserialize)]
pub(crate) struct Kept(ShardId, Box<Saved>);

impl Tx<'_> {
    /// Whether the map must be followed though it has not changed.
    pub fn has_unchecked_stubs(&self) -> Result<bool> {
        Ok(self.setting(UNCHECKED)?.is_some())
    }

    pub(crate) fn checked_epochs(&self) -> Result<Checked> {
        let (stubs, mut shards) = (self.db.stubs(), Vec::new());
        let doubted = stubs.doubted()?;
        for shard in stubs.shards()? {
            shards.extend(stubs.shard(shard)?.map(|known| (shard, known, doubted.contains(&shard))));
        }
        Ok(Checked { shards, covered: self.setting(COVERED)?.unwrap_or_default() })
    }

    /// What this device knows itself stays.
    pub(crate) fn take_checked_epochs(&self, Checked { shards, covered }: Checked) -> Result<()> {
        let stubs = self.db.stubs();
        for (shard, known, is_doubted) in shards {
            if stubs.shard::<Known>(shard)?.is_none() {
                stubs.put_shard(shard, &known).and_then(|()| stubs.set_doubted(shard, is_doubted))?;
            }
        }
        self.set_setting(COVERED, &self.setting(COVERED)?.unwrap_or(covered))
    }

    pub(crate) fn stub_of(&self, row: Row) -> Result<Option<Kept>> {
        Ok(self.db.stubs().of(row)?.map(|(shard, saved)| Kept(shard, saved)))
    }

    /// One that is here is the later.
    pub(crate) fn take_stub(&self, row: Row, Kept(shard, saved): Kept) -> Result<()> {
        if self.stub_of(row)?.is_some() {
            return Ok(());
        }
        self.db.stubs().put(row, shard, &saved)?;
        self.set_setting(UNCHECKED, &())
    }
}
