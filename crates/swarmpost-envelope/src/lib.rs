//! Identities, addresses and end-to-end encryption.
