//! What never changes about a group, and a member's place in it.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MailboxId, PublicKey, Signature, SigningKey, codec};
use swarmpost_envelope::{Address, DeviceKeys, GroupId};

use crate::Secret;

const PURPOSE: &str = "swarmpost 2 group charter";

/// The founder's word that a group lives in a mailbox. Every device of the founder derives the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// Who made the group. They may since have left it.
    pub founder: Address,
    /// Tells the founder's groups apart.
    pub nonce: [u8; 16],
    /// Named by the first admin key.
    pub mailbox: MailboxId,
    signature: Signature,
}

impl Charter {
    /// Starts the nonce of each group that a registrar makes for its staff.
    pub const STAFF: [u8; 6] = *b"staff:";

    /// Whose group it is for good, if it is a team or an all-staff list. It has no other admin.
    pub fn registrar(&self) -> Option<Address> {
        self.nonce.starts_with(&Self::STAFF).then_some(self.founder)
    }

    /// The charter of the group that `founder` makes with `nonce`.
    pub fn new(founder: &DeviceKeys, nonce: [u8; 16]) -> Self {
        let mailbox = MailboxId(admin_key(&first_admin_secret(founder, &nonce)).public());
        let signature = founder.signing_key().sign(PURPOSE, &codec::encode(&(nonce, mailbox)));
        Self { founder: founder.address(), nonce, mailbox, signature }
    }

    /// Whether the founder signed it.
    pub fn is_authentic(&self) -> bool {
        self.founder.0.verify(PURPOSE, &codec::encode(&(self.nonce, self.mailbox)), &self.signature).is_ok()
    }

    /// What devices file the group's posts under.
    pub fn conversation(&self) -> PublicKey {
        GroupId::new(&self.founder, &self.nonce).conversation()
    }
}

/// One membership of one person. Adding them again makes another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MembershipId {
    /// The number of the record that added them.
    pub joined: u32,
    /// Their leaf of the key tree.
    pub leaf: u16,
}

impl MembershipId {
    /// The founder's.
    pub const FIRST: Self = Self { joined: 1, leaf: 0 };
}

pub(crate) fn first_admin_secret(founder: &DeviceKeys, nonce: &[u8; 16]) -> Secret {
    Secret(founder.derive_secret("swarmpost 2 group admin secret", nonce))
}

pub(crate) fn admin_key(admin_secret: &Secret) -> SigningKey {
    admin_secret.signing_key("swarmpost 2 group admin key", &())
}
