//! The worker's library: outbox, inbox, guards and retries.
