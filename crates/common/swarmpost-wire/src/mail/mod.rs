//! What a worker asks of a swarm member, and what it is told. No relay can read any of it.

mod fetch;
mod item;
mod marks;
mod place;
mod refusal;
mod reply;
mod request;
mod room;

pub use fetch::{Fetch, FetchedLane, MARKED, Marked, ROUTINE, SKIP_THROUGH, Span};
pub use item::{Found, Item, ItemId, ItemKind, Lane, PART_ENDS, PartRange, Sought};
pub use marks::{Marks, Unmarked};
pub use place::{Cursor, Era, LossMark, Range, Tag};
pub use refusal::Refusal;
pub use reply::{NotSaved, Page, Reply};
pub use request::{ANSWER, Op, Request};
pub use room::{ROOM, Room};
