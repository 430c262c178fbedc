//! What a node shows the operator in order to be admitted.

use std::net::{IpAddr, SocketAddr};
use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;

use crate::{Contact, NodeRole, TextError, released, text};

const KIND: &str = "card";
const HOST_NAME_BYTES_MAX: usize = 253;

/// A node's public facts. As text it is one checksummed line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCard {
    /// What it does.
    pub role: NodeRole,
    /// The operator's name for its failure domain.
    pub host: String,
    /// Its key, and where other nodes dial it.
    pub contact: Contact,
    /// Where workers dial a relay, if that is somewhere else.
    pub public_address: Option<SocketAddr>,
    /// Where else workers may dial a relay.
    pub more_addresses: Vec<SocketAddr>,
    /// Rises whenever the rest changes, so that an older card never replaces a newer one. It is 0 in format 1.
    pub serial: u64,
}

impl NodeCard {
    /// The most addresses in [`NodeCard::more_addresses`].
    pub const MORE_ADDRESSES_MAX: usize = 3;

    /// A node's first card, with one address.
    pub fn new(role: NodeRole, host: impl Into<String>, contact: Contact) -> Self {
        Self { role, host: host.into(), contact, public_address: None, more_addresses: Vec::new(), serial: 0 }
    }

    /// This card with the serial that it should have, given the node's `last` card. The clock covers a lost or restored one.
    pub fn after(self, last: Option<&Self>, now: WallTime) -> Self {
        match last {
            Some(last) if *last == (Self { serial: last.serial, ..self.clone() }) => last.clone(),
            _ => Self {
                serial: last.map_or(0, |last| last.serial.saturating_add(1)).max(now.0 / 1000),
                ..self
            },
        }
    }

    /// Every address on the card.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        [self.contact.address]
            .into_iter()
            .chain(self.public_address)
            .chain(self.more_addresses.iter().copied())
    }

    /// The addresses that tell its machine from others: all but loopback, without ports.
    pub fn machines(&self) -> impl Iterator<Item = IpAddr> {
        self.addresses().map(|address| address.ip().to_canonical()).filter(|ip| !ip.is_loopback())
    }

    /// Says what, if anything, makes the card unusable.
    pub fn check(&self) -> Result<(), &'static str> {
        let plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.:".contains(letter);
        let dialable = |address: SocketAddr| !address.ip().is_unspecified() && address.port() != 0;
        if !(1..=HOST_NAME_BYTES_MAX).contains(&self.host.len()) || !self.host.chars().all(plain) {
            Err("a host name has 1 to 253 letters, digits and the marks - _ . :")
        } else if !self.addresses().all(dialable) {
            Err("a node's address must be one that others can dial, with a port")
        } else if self.more_addresses.len() > Self::MORE_ADDRESSES_MAX {
            Err("a relay has at most three more addresses")
        } else if self.contact.key.point().is_none() {
            Err("the node's key is not a usable Ed25519 key")
        } else {
            Ok(())
        }
    }
}

impl fmt::Display for NodeCard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&text::write(KIND, self))
    }
}

impl FromStr for NodeCard {
    type Err = TextError;

    fn from_str(card: &str) -> Result<Self, TextError> {
        match text::read(KIND, card)? {
            (released::FORMAT, value) => text::decode(KIND, &value).map(released::Card::upgraded),
            (_, value) => text::decode(KIND, &value),
        }
    }
}
