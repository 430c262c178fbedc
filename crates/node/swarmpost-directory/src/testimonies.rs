//! The nodes' signed words that go into the log with a change, so that each signer can check it.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use swarmpost_base::{NodeId, Signature, codec};
use swarmpost_map::Roster;
use swarmpost_wire::testimony::{SIGNATURE, Testimony};

use crate::fleet::Fleet;

/// A node that restarts may have stored its map some versions before its log ended, and must check those again.
const EARLIER_BYTES_KEPT: usize = 1 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sworn {
    pub node: NodeId,
    pub testimony: Testimony,
    signature: Signature,
}

impl Sworn {
    pub fn holds(&self, roster: &Roster, salt: &[u8; 32]) -> bool {
        let record = roster.nodes.get(&self.node);
        record.is_some_and(|record| self.testimony.is_by(record.contact.key, salt, &self.signature))
    }
}

/// Oldest first. Those from the log are unchecked.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Testimonies(VecDeque<Sworn>);

impl Testimonies {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Sworn> {
        self.0.iter().rev()
    }

    /// Adds `node`'s last report, once. Returns whether that is signed.
    pub fn call(&mut self, node: NodeId, fleet: &Fleet, roster: &Roster, salt: &[u8; 32]) -> bool {
        if self.0.iter().any(|sworn| sworn.node == node) {
            return true;
        }
        let sworn = fleet.last_sighting(node).and_then(|seen| {
            Some(Sworn {
                node,
                signature: seen.extras.get(SIGNATURE)?,
                testimony: Testimony::of(&seen.report),
            })
        });
        sworn.filter(|sworn| sworn.holds(roster, salt)).map(|sworn| self.0.push_back(sworn)).is_some()
    }

    /// Adds those of one entry, and forgets the oldest.
    pub fn extend(&mut self, later: Self) {
        let mut bytes = codec::encoded_len(&self.0);
        while bytes > EARLIER_BYTES_KEPT
            && let Some(oldest) = self.0.pop_front()
        {
            bytes -= codec::encoded_len(&oldest);
        }
        self.0.extend(later.0);
    }
}
