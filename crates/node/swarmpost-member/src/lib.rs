//! The storage node's logic: mailboxes on replicated shards. `docs/protocol/mail.md` says what it promises.
//!
//! A [`Member`] is the last hop of every onion. It takes sends to the shard's leader, which numbers them and writes them
//! to the shard's log. It serves readers from its own copy, and expires mail by the shard's own clock.
//!
//! It never learns a worker's address or who wrote a message. It leaves consensus to `swarmpost-replica`, and opens no
//! socket and reads no clock.
//!
//! ```text
//! member ─┬─ queue                           onions that wait their turn
//!         ├─ errands ── shards ── leader     sends, probes and drops: reach the leader, be judged, await the commit
//!         ├─ reads                           pages, parts and push, under credit
//!         └─ shards ── shard ── ledger       committed commands become counters, slots and IDs
//!                   └─ keeper ── index       which are saved in batches, and rebuilt if in doubt
//! ```

mod awaited;
mod checked;
mod checkpoints;
mod circuit;
mod clock;
mod clogs;
#[allow(missing_docs)]
mod command;
mod custody;
mod errands;
mod hand_over;
mod index;
mod isolation;
mod keeper;
mod leader;
mod ledger;
mod loan;
mod locks;
mod member;
mod metrics;
mod note;
mod openers;
mod peer;
mod placement;
mod queue;
mod reads;
mod refusals;
mod respite;
mod shard;
mod shards;
mod transfers;

pub use index::{FjallIndex, Index, MemoryIndex, Obsolete, Row};
pub use member::Member;
// For tools that write or check logs while their node is stopped.
#[doc(hidden)]
pub use {
    clock::ShardTime,
    command::{Command, Mail, Parts},
};
