//! The key by which a browser knows a guard. Browsers cannot check an Ed25519 key, so a guard has a second.

use serde::{Deserialize, Serialize};
use swarmpost_base::{Extra, PublicKey};

use crate::{Invite, Map, Relay};

/// Among a relay's extras.
const RELAY_WEB_KEY: Extra<WebKey> = Extra::new(2);
/// Among an invite's extras, in the order of its relays.
pub(crate) const INVITED_WEB_KEYS: Extra<Vec<Option<WebKey>>> = Extra::new(0);

/// A P-256 point, compressed as in SEC 1. It derives from the guard's identity, and so never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WebKey {
    /// 2 or 3.
    pub tag: u8,
    /// Big-endian.
    pub x: [u8; 32],
}

impl WebKey {
    /// That of the guard whose identity is `key`.
    pub fn of(key: PublicKey, map: Option<&Map>, invite: &Invite) -> Option<Self> {
        let mapped = map.and_then(|map| map.relays.values().find(|relay| relay.contact.key == key));
        mapped.and_then(Relay::web_key).or_else(|| {
            let place = invite.relays.iter().position(|relay| relay.contact.key == key)?;
            *invite.extras.get(INVITED_WEB_KEYS)?.get(place)?
        })
    }
}

impl Relay {
    /// `None` for a middle, and for a guard whose release takes no browsers.
    pub fn web_key(&self) -> Option<WebKey> {
        self.extras.get(RELAY_WEB_KEY)
    }

    /// This relay, with `key`.
    pub fn with_web_key(mut self, key: Option<WebKey>) -> Self {
        key.iter().for_each(|key| self.extras.set(RELAY_WEB_KEY, key));
        self
    }
}

impl Invite {
    /// Whether a browser can dial any of its guards.
    pub fn admits_browsers(&self) -> bool {
        self.relays.iter().any(|relay| WebKey::of(relay.contact.key, None, self).is_some())
    }
}
