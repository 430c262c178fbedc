//! A worker's several devices: linking one, keeping sent mail and read marks in step, and backups.
//!
//! All three carry the same changes. `docs/protocol/devices.md` explains them.

mod backup;
mod change;
mod copies;
mod history;
mod hooks;
mod job;
mod late_timers;
mod link;
mod long_texts;
mod numbers;
mod pieces;
mod presence;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

pub use backup::{BACKUP_WINDOW_BYTES, BackupPlace, Restoring, Tally, is_backup};
pub(crate) use hooks::Hooks;
pub(crate) use job::Copies;
pub use link::Grant;
pub use presence::OtherDevice;

use crate::social::InputError;
use crate::{Error, Tx};

/// Why a link or a backup was turned down.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum DeviceError {
    #[error("that is not a new device's code, or it is mistyped. It starts with LINK")]
    BadCode,
    #[error("the new device's invite is for another network")]
    OtherNetwork,
    #[error("that file is not a Swarmpost backup")]
    NotABackup,
    #[error("that backup needs a newer Swarmpost")]
    NewerBackup,
    #[error("the phrase does not open that backup: it is another identity's, or its start is damaged")]
    ForeignBackup,
    #[error("only the recovery phrase opens a backup, and this device does not hold it")]
    BackupNeedsPhrase,
    #[error("this device has yet to fetch the key that backups are sealed to; sync first")]
    NoBackupKey,
}

impl From<DeviceError> for Error {
    fn from(error: DeviceError) -> Self {
        InputError::Device(error).into()
    }
}

/// What the engine, the core and the rest of this crate need of a worker's other devices.
#[derive(Clone, Copy)]
pub struct Devices<'a>(&'a Tx<'a>);

impl Tx<'_> {
    /// The way to them.
    pub fn devices(&self) -> Devices<'_> {
        Devices(self)
    }
}
