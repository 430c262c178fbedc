//! The kinds of letter, and the one table that says how a device treats each.

use serde::{Deserialize, Serialize};
use swarmpost_base::MessageId;

use crate::Address;

/// What a letter is for. The numbers travel and are stored, so a new kind goes last, here and in [`Kind::ALL`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Text or a file for a person. If it is about another letter, it is a reply.
    #[default]
    Message,
    /// It only brings its conversation's timer, which its author has just changed.
    Timer,
    /// Its author has said "Got it" to the letter that it is about.
    Receipt,
    /// New words for the message that it is about, from that message's author.
    Correction,
    /// Its author takes back the message that it is about.
    Withdrawal,
}

/// How a device treats one [`Kind`].
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// It has a line in its conversation, is unread at first, and can be searched for. Only such a letter may have parts.
    pub is_shown: bool,
    /// Programs that follow the mail are handed it.
    pub notifies: bool,
    /// Its reader stores it. Otherwise it is erased once the features have heard of it.
    pub is_kept: bool,
    /// It goes to the worker's other devices, and into backups.
    pub is_copied: bool,
}

impl Kind {
    /// In the order of their numbers.
    pub const ALL: [Self; 5] =
        [Self::Message, Self::Timer, Self::Receipt, Self::Correction, Self::Withdrawal];

    /// The kind with this number, unless it is a later release's.
    pub fn numbered(number: u8) -> Option<Self> {
        Self::ALL.get(usize::from(number)).copied()
    }

    /// The table.
    pub const fn rules(self) -> Rules {
        let [is_shown, notifies, is_kept, is_copied] = match self {
            Self::Message | Self::Correction | Self::Withdrawal => [true, true, true, true],
            Self::Timer => [false, false, false, false],
            Self::Receipt => [false, false, true, true],
        };
        Rules { is_shown, notifies, is_kept, is_copied }
    }
}

/// Names a letter in its conversation, on every device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageRef {
    /// Who signed it.
    pub author: Address,
    /// Its ID, which no delivery changes.
    pub id: MessageId,
}
