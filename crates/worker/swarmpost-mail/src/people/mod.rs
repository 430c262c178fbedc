//! Whom mail is from and to: contacts, names, and the locks of mailboxes.

pub(crate) mod account;
mod blocked;
pub(crate) mod contacts;
pub(crate) mod locks;
pub(crate) mod name_checks;
pub(crate) mod name_flags;
pub(crate) mod names;
