//! Letters have kinds, and may be about each other. A head that waits for a later release keeps when it was saved.

use super::Step;

pub(crate) const STEP: Step = Step { schema: include_str!("letters.sql"), tallied: &[], convert: |_| Ok(()) };
