//! The chat page, served on loopback.
