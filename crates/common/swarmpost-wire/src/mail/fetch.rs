//! What a fetch asks for.

use serde::{Deserialize, Serialize};
use swarmpost_base::Extra;

use super::{Cursor, Range};
#[cfg(doc)]
use super::{Lane, Reply};
use crate::record::Known;

/// In a fetch: asks for a [`Reply::Marks`] of any backlog that it leaves, and for that backlog on a branch of the circuit.
pub const MARKED: Extra<Marked> = Extra::new(16);
/// In a fetch for [`Span::Before`]: leaves out the items up to this number too. Pages then come as [`Reply::Unmarked`].
pub const SKIP_THROUGH: Extra<u64> = Extra::new(17);

/// With a fetch that a timer started, so that nobody expects it to find what was saved in the last two seconds.
pub const ROUTINE: Extra<()> = Extra::new(53);

/// The one lane that can be fetched. Parts are asked for by name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchedLane {
    /// See [`Lane::Main`].
    #[default]
    Main,
}

/// A read of the main lane. The default reads all of it, once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    /// Its byte on the wire.
    pub lane: FetchedLane,
    /// Where to resume.
    pub cursor: Cursor,
    /// Ends the stream after this many items.
    pub limit: Option<u32>,
    /// Keeps the stream open at the end, and pushes new mail.
    pub follow: bool,
    /// Which of the items after the cursor are wanted.
    pub span: Span,
    /// The mailbox's record. Once it is not the one in force, [`Reply::Record`]s end the stream.
    pub record: Option<Known>,
}

/// Which items a [`Fetch`] is for. Two of them, side by side, bring the newest mail before the backlog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Span {
    /// All of them.
    #[default]
    All,
    /// At most so many of the lane's last items, and all that come later.
    Newest(u32),
    /// Those before some that the reader holds. The stream ends there, and never claims the lane's end.
    Before(Range),
    /// As [`Span::Newest`], and next after those last items, some of those just behind them.
    Latest {
        /// How many go first.
        count: u16,
        /// The most that those behind them may come to. The nearest go first, so that `count` needs no margin.
        behind_bytes: u32,
    },
}

/// Which marks a [`Fetch`] wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marked {
    /// Those of at most so many of the backlog's last items.
    pub count: u16,
    /// Replaces that of [`Span::Latest`] if a backlog is left either way.
    pub behind_bytes: u32,
    /// The size of the branch's frames as the guard sees them: 2, 4, 8 or 16.
    pub frame_kibibytes: u8,
}
