//! Staff and locks. No earlier store had either.

use super::Step;

pub(crate) const STEP: Step =
    Step { schema: include_str!("people.sql"), tallied: &["people"], convert: |_| Ok(()) };
