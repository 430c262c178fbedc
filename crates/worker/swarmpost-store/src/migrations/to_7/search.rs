//! The index for searching. It starts empty, since mail that it does not cover is read instead.

use super::Step;

pub(crate) const STEP: Step = Step { schema: include_str!("search.sql"), tallied: &[], convert: |_| Ok(()) };
