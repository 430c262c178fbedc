//! Messages themselves: taking them in, composing them, the outbox, files and search.

pub(crate) mod ahead;
pub(crate) mod asking;
pub(crate) mod blocked;
pub(crate) mod budget;
pub(crate) mod compose;
pub(crate) mod crowding;
pub(crate) mod delete;
pub(crate) mod delivery;
pub(crate) mod display;
pub(crate) mod downloading;
pub(crate) mod entry;
pub(crate) mod gone;
pub(crate) mod incoming;
pub(crate) mod joining;
pub(crate) mod labels;
pub(crate) mod marks;
pub(crate) mod outgoing;
pub(crate) mod packing;
pub(crate) mod search;
pub(crate) mod sent;
pub(crate) mod sketches;
pub(crate) mod stored;
pub(crate) mod take;
pub(crate) mod trials;
pub(crate) mod unread;
pub(crate) mod urgent;
