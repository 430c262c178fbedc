//! An organisation's staff: the spreadsheet that lists them, each one's invite, and the book from which they learn names.
//!
//! The organisation is an ordinary client, its **registrar**. Nothing here touches a socket, a disk or a clock.
//! `docs/protocol/staff.md` has the formats.

mod book;
mod code;
mod entry;
pub mod export;
pub mod log;
mod moves;
pub mod revoked;
pub mod room;
pub mod sheet;
mod slot;

pub use book::{BULK_ROWS, BookKey, Registry, Rows, TeamMark, Teams};
pub use code::Code;
pub use entry::{Details, Entry, Holder};
pub use moves::Moves;
pub use swarmpost_group::Secret;

/// The most people in one spreadsheet. With the registrar, they fill the all-staff list.
pub const STAFF_MAX: usize = swarmpost_group::MEMBERS_MAX - 1;
/// The most teams in one spreadsheet.
pub const TEAMS_MAX: usize = 5000;
/// The most teams of one person.
pub const TEAMS_EACH_MAX: usize = 100;
/// The name of the group in which the registrar writes to everybody.
pub const ALL_STAFF: &str = "all-staff";
