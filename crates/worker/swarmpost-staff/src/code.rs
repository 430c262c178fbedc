//! What makes an invite one person's.

use serde::{Deserialize, Serialize};
use swarmpost_base::{Extra, codec};
use swarmpost_envelope::DeviceKeys;
use swarmpost_map::Invite;
use swarmpost_wire::lock::Organisation;

use crate::Registry;

const CODE: Extra<Code> = Extra::new(16);

/// The right to enrol once, as one row of the spreadsheet. The registrar derives it, and so stores none.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Code {
    /// Where to enrol.
    pub organisation: Organisation,
    /// The row's ID.
    pub id: String,
    /// Counts the invites that have been replaced.
    pub generation: u32,
    secret: [u8; 16],
}

impl Code {
    /// The one that `registrar` gives out.
    pub fn new(registrar: &DeviceKeys, registry: &Registry, id: &str, generation: u32) -> Self {
        let secret = registrar.derive_secret("swarmpost 5 staff code", &codec::encode(&(id, generation)));
        let secret = *secret.first_chunk().expect("a secret has 32 bytes");
        Self { organisation: registry.organisation(), id: id.to_owned(), generation, secret }
    }

    /// Whether `registrar` gave it out.
    pub fn is_from(&self, registrar: &DeviceKeys, registry: &Registry) -> bool {
        // Hashes are compared in constant time.
        let hash = |code: &Self| blake3::hash(&codec::encode(code));
        hash(self) == hash(&Self::new(registrar, registry, &self.id, self.generation))
    }

    /// The one in a personal invite.
    pub fn of(invite: &Invite) -> Option<Self> {
        invite.extras.get(CODE)
    }

    /// The same invite, as nobody's.
    pub fn taken_from(invite: &Invite) -> Invite {
        Invite { extras: invite.extras.clone().without(CODE), ..invite.clone() }
    }

    /// A personal invite to the network of `shared`.
    pub fn invite(&self, shared: &Invite) -> Invite {
        Invite { extras: shared.extras.clone().with(CODE, self), ..shared.clone() }
    }
}
