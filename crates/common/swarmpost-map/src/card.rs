//! What a node shows the operator in order to be admitted.

use std::net::{IpAddr, SocketAddr};
use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;

use crate::{
    Contact, Extras, FORMAT, NodeRole, TextError, check_site_name, encode_with_tail, released, text,
};

pub(crate) const KIND: &str = "card";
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
    /// The operator's name for its host's site.
    pub site: Option<String>,
    /// See [`Extras`].
    pub extras: Extras,
}

impl NodeCard {
    /// The most addresses in [`NodeCard::more_addresses`].
    pub const MORE_ADDRESSES_MAX: usize = 3;

    /// A node's first card, with one address.
    pub fn new(role: NodeRole, host: impl Into<String>, contact: Contact) -> Self {
        Self {
            role,
            host: host.into(),
            contact,
            public_address: None,
            more_addresses: Vec::new(),
            serial: 0,
            site: None,
            extras: Extras::default(),
        }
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
        let dialable = |address: SocketAddr| !address.ip().is_unspecified() && address.port() != 0;
        check_host_name(&self.host)?;
        if !self.addresses().all(dialable) {
            Err("a node's address must be one that others can dial, with a port")
        } else if self.more_addresses.len() > Self::MORE_ADDRESSES_MAX {
            Err("a relay has at most three more addresses")
        } else if self.contact.key.point().is_none() {
            Err("the node's key is not a usable Ed25519 key")
        } else {
            self.site.as_deref().map_or(Ok(()), check_site_name)
        }
    }
}

/// Says why `name` cannot be a host's, if it cannot.
pub fn check_host_name(name: &str) -> Result<(), &'static str> {
    match is_plain_name(name, HOST_NAME_BYTES_MAX) {
        true => Ok(()),
        false => Err("a host name has 1 to 253 letters, digits and the marks - _ . :"),
    }
}

pub(crate) fn is_plain_name(name: &str, bytes_max: usize) -> bool {
    let plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.:".contains(letter);
    (1..=bytes_max).contains(&name.len()) && name.chars().all(plain)
}

impl fmt::Display for NodeCard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { role, host, contact, public_address, more_addresses, serial, site, extras } = self;
        let body = (role, host, contact, public_address, more_addresses, serial);
        f.write_str(&text::write(KIND, encode_with_tail(FORMAT, &body, &(site.as_ref(), extras.clone()))))
    }
}

impl FromStr for NodeCard {
    type Err = TextError;

    fn from_str(card: &str) -> Result<Self, TextError> {
        match text::read(KIND, card)? {
            (released::FORMAT, value) => text::decode(KIND, &value).map(released::Card::upgraded),
            (FORMAT, value) => {
                let (role, host, contact, public_address, more_addresses, serial) =
                    text::decode(KIND, &value)?;
                Ok(Self { host, public_address, more_addresses, serial, ..Self::new(role, "", contact) })
            }
            (_, value) => text::decode(KIND, &value),
        }
    }
}
