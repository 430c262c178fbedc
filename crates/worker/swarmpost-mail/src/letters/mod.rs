//! Messages themselves: taking them in, composing them, the outbox and files.
//!
//! It calls nothing that is built on it. It asks the [`gate`], and tells the features through [`hooks`].

pub(crate) mod ahead;
pub(crate) mod asking;
pub(crate) mod budget;
pub(crate) mod completeness;
pub(crate) mod compose;
pub(crate) mod crowding;
pub(crate) mod delete;
pub(crate) mod delivery;
pub(crate) mod display;
pub(crate) mod downloading;
pub(crate) mod entry;
pub(crate) mod gate;
pub(crate) mod gone;
pub(crate) mod heads;
pub(crate) mod hooks;
pub(crate) mod incoming;
pub(crate) mod joining;
pub(crate) mod labels;
pub(crate) mod lost_parts;
pub(crate) mod marks;
pub(crate) mod notes;
pub(crate) mod outgoing;
pub(crate) mod relations;
pub(crate) mod repeats;
pub(crate) mod sent;
pub(crate) mod sequences;
pub(crate) mod sketches;
pub(crate) mod stand_ins;
pub(crate) mod stored;
pub(crate) mod take;
pub(crate) mod texts_apart;
pub(crate) mod trials;
pub(crate) mod urgent;
