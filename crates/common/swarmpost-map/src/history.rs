//! Starting a new history of maps, after a restore has lost the end of the old one.

use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, Signature, SigningKey, WallTime, codec};

use crate::{Network, Signers};

const PURPOSE: &str = "swarmpost map history 1";
/// Far more versions than a directory can make in a millisecond, or skip in a restart.
const VERSIONS_PER_MILLISECOND: u64 = 1000;
/// Logs' histories are numbered in seconds, and lost maps may have gone on from the last that was seen.
const MARGIN_MILLISECONDS: u64 = 2000;

/// The operator's word that maps go on from `start`, under `signers`, whatever anyone has seen before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Its first version, which is above every version of every earlier history.
    pub start: u64,
    /// The directory's keys at that version. The lost maps may have handed over to others.
    pub signers: Signers,
    /// By the operator's keys. A holder of a lost map may know a later key than the restored directory does.
    signatures: Vec<Signature>,
}

impl History {
    /// A history to follow `network`. Nobody knows how far the lost one went, so it is numbered by the time.
    pub fn new<'a>(network: &Network, now: WallTime, keys: impl IntoIterator<Item = &'a SigningKey>) -> Self {
        Self::under(network.signers().clone(), network, now, keys)
    }

    /// As [`History::new`], with these signers. See [`Network::reseated`].
    pub fn under<'a>(
        signers: Signers,
        network: &Network,
        now: WallTime,
        keys: impl IntoIterator<Item = &'a SigningKey>,
    ) -> Self {
        let start = Self::start_at(now).max(network.version + 1);
        let mut history = Self { start, signers, signatures: Vec::new() };
        let message = history.message(&network.map.salt);
        history.signatures = keys.into_iter().map(|key| key.sign(PURPOSE, &message)).collect();
        history
    }

    /// Where a history that is begun at `now` starts.
    pub fn start_at(now: WallTime) -> u64 {
        now.0.saturating_mul(VERSIONS_PER_MILLISECOND)
    }

    /// `now`, or else a time at which a history starts well above the `lost` version, whose clock may have been fast.
    pub fn time_above(lost: u64, now: WallTime) -> WallTime {
        now.max(WallTime(lost / VERSIONS_PER_MILLISECOND + MARGIN_MILLISECONDS))
    }

    /// The number for a log's history that begins when one of maps with this `start` would: the time in seconds.
    pub fn log_number(start: u64) -> u64 {
        (start / (1000 * VERSIONS_PER_MILLISECOND)).min(u32::MAX.into())
    }

    /// Whether `operator` began it, for the network with this salt.
    pub fn is_by(&self, operator: PublicKey, salt: &[u8; 32]) -> bool {
        let message = self.message(salt);
        let mut signatures = self.signatures.iter().take(Self::KEYS_MAX);
        signatures.any(|signature| operator.verify(PURPOSE, &message, signature).is_ok())
    }

    /// The most keys whose signatures count.
    pub const KEYS_MAX: usize = 8;

    fn message(&self, salt: &[u8; 32]) -> Vec<u8> {
        codec::encode(&(salt, self.start, &self.signers))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_history_starts_above_a_lost_one_whose_clock_was_fast() {
        let (now, lost) = (WallTime(1_000_000), History::start_at(WallTime(2_800_000)) + 7);
        let start = History::start_at(History::time_above(lost, now));
        assert!(start > lost + 100_000 && History::log_number(start) > History::log_number(lost));
        assert_eq!(History::time_above(7, now), now);
    }
}
