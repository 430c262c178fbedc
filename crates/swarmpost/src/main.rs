//! Offline-first private messaging.

fn main() {}
