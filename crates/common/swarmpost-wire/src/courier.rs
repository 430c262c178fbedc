//! Requests that are sealed ahead of time, for somebody else to send. `docs/protocol/courier.md` explains them.

use serde::{Deserialize, Serialize};
use swarmpost_base::limits::REPLY_FRAME_BYTES_MAX;
use swarmpost_base::{Extra, WallTime};

use crate::mail::{NotSaved, PartRange, Refusal, Reply};

/// With a read: its replies come to a size that it names, and its mail is sealed to the read key in force.
pub const COLLECT: Extra<Collect> = Extra::new(60);
/// With a write: its answer has [`SETTLED_BYTES`], unless [another member may do better](is_passing).
pub const CARRIED: Extra<()> = Extra::new(61);
/// With each page that is collected: the member's time.
pub const READ_AT: Extra<WallTime> = Extra::new(60);

/// The most routes that one such onion has. Its courier offers them one at a time.
pub const CARRIED_ROUTES_MAX: usize = 16;
/// See [`CARRIED`].
pub const SETTLED_BYTES: usize = 2048;
/// The most that one read collects.
pub const COLLECTED_BYTES_MAX: usize = 16 << 20;
/// The most ranges of parts that it asks for.
pub const COLLECTED_RANGES_MAX: usize = 32;
/// In place of [`crate::record::TURNS_MAX`], since its reader cannot ask for the rest.
pub const COLLECTED_TURNS_MAX: usize = 256;

/// What a read brings besides its record and pages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collect {
    /// How many frames answer it, each of the largest size.
    pub frames: u16,
    /// Parts that are sent after the pages, if there is room.
    pub parts: Vec<PartRange>,
}

impl Collect {
    /// What its frames come to, within the limits.
    pub fn bytes(&self) -> usize {
        (usize::from(self.frames.max(1)) * REPLY_FRAME_BYTES_MAX).min(COLLECTED_BYTES_MAX)
    }
}

/// Whether a reply says only that this member cannot serve just now. It is not padded, so that the courier tries another.
pub fn is_passing(reply: &Reply) -> bool {
    use Refusal::*;
    match reply {
        Reply::Declined(refusal) | Reply::Sent { rest: Some(NotSaved::Refused(refusal)), .. } => {
            matches!(refusal, NoQuorum | Elsewhere(_) | Damaged | Busy { .. })
        }
        Reply::Sent { rest: Some(NotSaved::Unknown), .. } => true,
        _ => false,
    }
}
