//! How releases up to 0.6.0 told whether lost mail had expired. It still decides where neither stub nor loss has a date.

use std::time::Duration;

use serde::Deserialize;

use crate::{Column, Date, Epoch, Epochs, Map, SavedAt, time_step};

const LIVES: Column<Lives> = Column::new(17);

/// How long mail lived under each retention that those releases ended, oldest first: until when, and for how many seconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Lives(pub(crate) Vec<(Date, u32)>);

impl Map {
    /// Those retentions. Nothing adds to them.
    pub fn lives(&self) -> Lives {
        self.annex.get(LIVES, 0).unwrap_or_default()
    }
}

impl Epochs {
    /// Whether that mail may have been unexpired when `epoch` began.
    pub(crate) fn was_waiting(&self, saved: SavedAt, epoch: &Epoch, Lives(lives): &Lives) -> bool {
        let ended = lives.partition_point(|(until, _)| *until < epoch.began);
        let last = (epoch.began, lives.get(ended).map_or(self.life_seconds, |(_, life)| *life));
        let all = || lives[..ended].iter().chain([&last]);
        // It may have been saved just before the time took a step, of the size that was then in force.
        let first_step = all().find(|(until, _)| *until > saved.time).map_or(0, |&(_, life)| step_of(life));
        all().all(|&(until, life)| {
            until.since(saved.time).as_secs() < u64::from(life) + first_step.saturating_sub(step_of(life))
        })
    }
}

/// A shard's clock loses a little at each restart, and a leader's time may be one step old.
pub(crate) fn life_seconds(retention: Duration) -> u32 {
    let life = retention.saturating_add(retention / 14 + 2 * time_step(retention));
    life.as_secs().try_into().unwrap_or(u32::MAX)
}

/// The seconds of a [`time_step`] under that life. Between the limits on a step, a life has seventeen.
fn step_of(life: u32) -> u64 {
    time_step(Duration::from_secs(life.into()) / 17 * 14).as_secs()
}
