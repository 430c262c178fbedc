//! From version 6, which release 0.4.0 wrote. Each subject has its own step, in its own file.

pub(super) mod account;
pub(super) mod deliveries;
pub(super) mod feed;
pub(super) mod new_count;
pub(super) mod packing;
pub(super) mod people;
pub(super) mod search;
pub(super) mod stubs;

use super::Step;
