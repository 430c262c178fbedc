//! The storage node's logic: mailboxes on replicated shards.
