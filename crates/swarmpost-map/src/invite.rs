//! How a worker gets in.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use swarmpost_base::SigningKey;

use crate::{Contact, Signers, TextError, text};

const KIND: &str = "invite";

/// All that a new worker needs. As text it is one checksummed line, and a secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    /// The directory's keys, which every map must trace back to.
    pub signers: Signers,
    /// Relays to ask for the first map.
    pub relays: Vec<Contact>,
    /// What guards ask for.
    pub pass: Pass,
}

impl Invite {
    /// The most relays that an invite lists.
    pub const RELAYS_MAX: usize = 6;

    /// An invite that lists one relay from each of the first few hosts.
    pub fn new<Host: PartialEq>(
        signers: Signers,
        relays_by_host: impl IntoIterator<Item = (Host, Contact)>,
        pass: Pass,
    ) -> Self {
        let (mut hosts, mut relays) = (Vec::new(), Vec::new());
        for (host, relay) in relays_by_host {
            if relays.len() < Self::RELAYS_MAX && !hosts.contains(&host) {
                hosts.push(host);
                relays.push(relay);
            }
        }
        Self { signers, relays, pass }
    }
}

impl fmt::Display for Invite {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&text::write(KIND, self))
    }
}

impl FromStr for Invite {
    type Err = TextError;

    fn from_str(invite: &str) -> Result<Self, TextError> {
        let invite: Self = text::read(KIND, invite)?;
        let usable = !invite.relays.is_empty() && !invite.signers.keys.is_empty();
        usable.then_some(invite).ok_or(TextError::Damaged(KIND))
    }
}

/// The secret in an invite. All workers share it, so it identifies nobody.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass(pub [u8; 16]);

impl Pass {
    /// The pass of one epoch. Only the operator's key can work it out, so no node stores it.
    pub fn derive(operator: &SigningKey, epoch: u32) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("swarmpost pass 1");
        let hash = hasher.update(operator.seed()).update(&epoch.to_le_bytes()).finalize();
        Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    pub(crate) fn digest(&self) -> [u8; 32] {
        blake3::derive_key("swarmpost pass digest 1", &self.0)
    }
}

impl fmt::Debug for Pass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Pass(..)")
    }
}

/// What nodes hold of a pass: enough to check it, but not to present it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassRecord {
    /// Counts from 1.
    pub epoch: u32,
    /// A hash of the pass.
    pub digest: [u8; 32],
}

impl PassRecord {
    /// The record of [`Pass::derive`].
    pub fn derive(operator: &SigningKey, epoch: u32) -> Self {
        Self { epoch, digest: Pass::derive(operator, epoch).digest() }
    }
}
