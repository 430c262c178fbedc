//! In low-data mode, lost files and their dummies share a daily allowance. A larger file waits until it has added up.

use std::time::Duration;

use swarmpost_base::WallTime;
use swarmpost_store::Setting;

use crate::{Result, Row, Tx};

const DAY: Duration = Duration::from_hours(24);
/// That makes 1 MiB a day.
const TIME_PER_PART: Duration = Duration::from_mins(45);
/// The setting that holds when exactly one day's allowance is left.
const FULL_AT: Setting<WallTime> = Setting::new("allowance full at");

impl Tx<'_> {
    /// How many parts of lost files, or of dummies, may begin their way now.
    pub fn resend_allowance(&self) -> Result<u32> {
        if !self.low_data()? {
            return Ok(u32::MAX);
        }
        let saved_up = self.wall() + DAY - self.setting(FULL_AT)?.unwrap_or(self.wall());
        Ok(saved_up.div_duration_f64(TIME_PER_PART) as u32)
    }

    /// Whether a message waits for more of it.
    pub(crate) fn awaits_allowance(&self, row: Row) -> Result<bool> {
        Ok(self.db.outbox().awaits_allowance(row, self.resend_allowance()?)?)
    }

    /// Returns whether there was enough.
    pub(crate) fn spend_allowance(&self, parts: u16) -> Result<bool> {
        let is_enough = u32::from(parts) <= self.resend_allowance()?;
        if is_enough && self.low_data()? {
            let full_at = self.setting(FULL_AT)?.unwrap_or(self.wall());
            self.set_setting(FULL_AT, &(full_at + TIME_PER_PART * parts.into()))?;
        }
        Ok(is_enough)
    }

    /// More than a day's adds up only while something waits.
    pub(super) fn begin_allowance(&self) -> Result<()> {
        let is_stale = self.setting(FULL_AT)? < Some(self.wall()) && !self.db.outbox().has_repeats()?;
        if is_stale { self.set_setting(FULL_AT, &self.wall()) } else { Ok(()) }
    }

    /// A clock that has been set back must not hold files up for years.
    pub(super) fn mend_allowance(&self) -> Result<()> {
        let is_ahead = self.setting(FULL_AT)? > Some(self.wall() + DAY);
        if is_ahead { self.set_setting(FULL_AT, &(self.wall() + DAY)) } else { Ok(()) }
    }
}
