//! What a shard keeps so that senders can notice a loss: its epochs, and the key of its stubs.

use std::fmt;

use serde::{Deserialize, Serialize};
use swarmpost_map::{EpochName, Epochs};
use swarmpost_replica::{History, TERM_JUMP_MIN};
use swarmpost_wire::{keeping::Age, mail::LossMark};

/// No loss changes so much of a shard's key.
pub const LASTING_BYTES: usize = 16;

/// The leader logs all of it at each change.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Custody {
    pub stub_key: [u8; 32],
    pub epochs: Epochs,
    /// The term and the age in which the last epoch began.
    pub term: u64,
    pub age: Age,
    /// The epochs of the last stubs that proved a loss. Each can do so once.
    pub spent: Vec<EpochName>,
    /// Drawn at the last proof in this history.
    pub mark: Option<LossMark>,
}

impl Custody {
    pub fn lasting_key(&self) -> &[u8] {
        &self.stub_key[..LASTING_BYTES]
    }

    /// `term`, counted from the start of the last epoch. `None` if it is past that epoch.
    pub fn term_in_epoch(&self, term: u64) -> Option<u8> {
        const { assert!((u8::MAX as u64) < TERM_JUMP_MIN) };
        term.saturating_sub(self.term).try_into().ok()
    }
}

impl fmt::Debug for Custody {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Custody").field("epochs", &self.epochs).finish_non_exhaustive()
    }
}

/// What tells readers of a shard's last loss, accepted or proven.
pub fn loss_mark(history: History, custody: Option<&Custody>) -> Option<LossMark> {
    let proven =
        custody.filter(|custody| custody.age.history == history.number).and_then(|custody| custody.mark);
    proven.or((history.number > 0).then(|| LossMark(history.mark.to_le_bytes())))
}
