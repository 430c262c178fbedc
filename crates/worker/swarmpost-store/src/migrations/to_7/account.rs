//! The account's facts. Names are hashed with the identity, so `mail` fills the table when it opens the store.

use super::Step;

pub(crate) const STEP: Step =
    Step { schema: include_str!("account.sql"), tallied: &["account"], convert: |_| Ok(()) };
