//! What a node shows the operator in order to be admitted.

use std::{fmt, net::SocketAddr, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Contact, NodeRole, TextError, text};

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
}

impl NodeCard {
    /// The contact that workers use.
    pub fn public_contact(&self) -> Contact {
        Contact { key: self.contact.key, address: self.public_address.unwrap_or(self.contact.address) }
    }

    /// Says what, if anything, makes the card unusable.
    pub fn check(&self) -> Result<(), &'static str> {
        let plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.:".contains(letter);
        let dialable = |address: SocketAddr| !address.ip().is_unspecified() && address.port() != 0;
        if !(1..=HOST_NAME_BYTES_MAX).contains(&self.host.len()) || !self.host.chars().all(plain) {
            Err("a host name has 1 to 253 letters, digits and the marks - _ . :")
        } else if !dialable(self.contact.address) || !self.public_address.is_none_or(dialable) {
            Err("a node's address must be one that others can dial, with a port")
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
        text::read(KIND, card)
    }
}
