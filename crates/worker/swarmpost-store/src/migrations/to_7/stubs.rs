//! Custody of saved mail. What an earlier release sent has no stub.

use super::Step;

pub(crate) const STEP: Step = Step { schema: include_str!("stubs.sql"), tallied: &[], convert: |_| Ok(()) };
