//! Whom mail is from and to: contacts, names, and the locks of mailboxes.

pub(crate) mod account;
mod blocked;
pub(crate) mod contacts;
pub(crate) mod decisions;
pub(crate) mod locks;
pub(crate) mod moved_names;
pub(crate) mod names;
