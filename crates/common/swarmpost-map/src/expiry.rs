//! What the roster keeps of each shard's expiry, so that it outlives the shard's swarm.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmpost_base::ShardId;

use crate::{Column, Date, EpochName, Roster};

const TIME: Column<Date> = Column::new(16);
const AWAKE: Column<Date> = Column::new(19);
/// By shard.
const EXPIRY: Column<Expiry> = Column::new(20);

/// How far a shard's mail had expired when its leader last said.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// The shard's epoch then.
    pub epoch: EpochName,
    /// A log index.
    pub through: u64,
    /// Whether the directory has since been away, so that more may have expired unseen.
    pub is_stale: bool,
}

/// How often the directory brings these up to date.
pub fn time_step(retention: Duration) -> Duration {
    (retention / 14).clamp(Duration::from_secs(30), Duration::from_hours(1))
}

impl Roster {
    /// When the directory last saw every shard served, to within a [`time_step`].
    pub fn time(&self) -> Date {
        self.annex.get(TIME, 0).unwrap_or_default()
    }

    /// Sets it.
    pub fn set_time(&mut self, time: Date) {
        self.annex.set(TIME, 0, &time);
    }

    /// When the directory was last at work, to within a [`time_step`].
    pub fn awake_at(&self) -> Option<Date> {
        self.annex.get(AWAKE, 0)
    }

    /// Sets it.
    pub fn set_awake_at(&mut self, time: Date) {
        self.annex.set(AWAKE, 0, &time);
    }

    /// What the directory has heard of a shard's expiry.
    pub fn expiry(&self, shard: ShardId) -> Expiry {
        self.annex.get(EXPIRY, shard.0.into()).unwrap_or_default()
    }

    /// Sets it.
    pub fn set_expiry(&mut self, shard: ShardId, expiry: Expiry) {
        self.annex.set(EXPIRY, shard.0.into(), &expiry);
    }
}
