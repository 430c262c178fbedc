//! New addresses that nodes take from the operator, when they cannot reach the directory at the old ones.

use std::{collections::BTreeMap, net::SocketAddr};

use serde::{Deserialize, Serialize};
use swarmpost_base::{PublicKey, Signature, SigningKey, codec};

use crate::{Network, NodeCard, NodeRecord};

const PURPOSE: &str = "swarmpost addresses 1";

/// A signed list of addresses. Each counts only until the roster has a card as new, so an old list does no harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renumbering {
    /// For each node's key, its card's serial and address.
    addresses: BTreeMap<PublicKey, (u64, SocketAddr)>,
    signature: Signature,
}

impl Renumbering {
    /// The addresses in `cards`, for the network with this salt.
    pub fn new(operator: &SigningKey, salt: &[u8; 32], cards: &[NodeCard]) -> Self {
        let mut cards: Vec<_> = cards.iter().collect();
        cards.sort_by_key(|card| card.serial);
        let addresses =
            cards.iter().map(|card| (card.contact.key, (card.serial, card.contact.address))).collect();
        Self { signature: operator.sign(PURPOSE, &codec::encode(&(salt, &addresses))), addresses }
    }

    /// Whether `operator` made it, for the network with this salt.
    pub fn is_by(&self, operator: PublicKey, salt: &[u8; 32]) -> bool {
        operator.verify(PURPOSE, &codec::encode(&(salt, &self.addresses)), &self.signature).is_ok()
    }

    /// The serial and address of the node with this record, if the list has a newer card's.
    pub fn newer_than(&self, record: &NodeRecord) -> Option<(u64, SocketAddr)> {
        self.addresses.get(&record.contact.key).copied().filter(|(serial, _)| *serial > record.serial)
    }

    /// Whether it says anything that `network` does not.
    pub fn is_news_to(&self, network: &Network) -> bool {
        network.roster.nodes.values().any(|record| self.newer_than(record).is_some())
    }
}
