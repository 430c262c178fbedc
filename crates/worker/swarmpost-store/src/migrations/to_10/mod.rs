//! From version 9, which release 0.6.0 wrote. Each subject has its own step, in its own file.

pub(super) mod letters;

use super::Step;
