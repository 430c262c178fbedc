//! Checksummed append-only segments: a Raft log that is also the message store.
