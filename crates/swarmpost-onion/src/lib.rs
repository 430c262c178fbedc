//! Sealing and peeling onion layers.

/// A node's onion keys.
pub struct Keyring;
