//! The order in which files are fetched: on a slow link, every picture is made legible before any is finished.

use std::collections::BTreeMap;

use swarmpost_base::MailboxId;
use swarmpost_mail::{Result, Row, Tx, WantedFile};
use swarmpost_wire::link::Priority;

/// A file of up to this size is most likely read as a message is, and goes next after the sketches.
const SMALL_FILE_BYTES: u64 = 16 * 1024;
/// A larger one would hold up the pictures for too long.
const MIDDLING_FILE_BYTES: u64 = 512 * 1024;
/// Sketches cost a request of their own, which is not worth it if all files are whole so soon.
const SOON_SECONDS: u64 = 5;
/// For a link that has not been timed.
const RATE_GUESS: u64 = 25_000;

/// The lesser goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Turn {
    Requested,
    /// For somebody who cannot read, these are the texts.
    Voice,
    /// The starts that hold sketches.
    Sketch,
    Small,
    /// Other files that show nothing until they are whole.
    Middling,
    Last,
}

impl Turn {
    pub fn priority(self) -> Priority {
        match self {
            Self::Requested => Priority::Group,
            Self::Voice => Priority::Voice,
            Self::Sketch => Priority::Sketch,
            Self::Small | Self::Middling | Self::Last => Priority::Part,
        }
    }
}

/// What is next to be fetched of one file.
pub(super) struct Next {
    pub row: Row,
    pub mailbox: MailboxId,
    pub turn: Turn,
    pub bytes: u64,
    /// Whether that is only the start of its first part.
    pub is_start: bool,
}

/// For each wanted file, what [`swarmpost_mail::Downloading::start_to_ask`] gives, since that opens its head.
/// Beside that is whether it is a voice note.
#[derive(Default)]
pub(super) struct Starts(BTreeMap<Row, (Option<usize>, bool)>);

impl Starts {
    /// `rate` is the link's, in bytes a second.
    pub fn plan(&mut self, tx: &Tx, files: &[WantedFile], rate: Option<u64>) -> Result<Vec<Next>> {
        self.0.retain(|row, _| files.binary_search_by_key(row, |file| file.row).is_ok());
        let is_soon = files.iter().map(|file| file.bytes_left).sum::<u64>()
            <= rate.unwrap_or(RATE_GUESS) * SOON_SECONDS;
        let next = |&WantedFile { row, mailbox, bytes_left, is_requested }: &WantedFile| {
            let (start, is_voice) = match self.0.get(&row) {
                Some(known) => *known,
                None if is_soon && !tx.downloading().expects_more(&mailbox)? => (None, false),
                None => *self
                    .0
                    .entry(row)
                    .or_insert((tx.downloading().start_to_ask(row)?, tx.downloading().is_voice(row)?)),
            };
            let (turn, start) = match (start, bytes_left) {
                _ if is_requested => (Turn::Requested, None),
                _ if is_voice => (Turn::Voice, None),
                (Some(bytes @ 1..), _) => (Turn::Sketch, Some(bytes as u64)),
                (None, ..=SMALL_FILE_BYTES) => (Turn::Small, None),
                (None, ..=MIDDLING_FILE_BYTES) => (Turn::Middling, None),
                _ => (Turn::Last, None),
            };
            Ok(Next { row, mailbox, turn, bytes: start.unwrap_or(bytes_left), is_start: start.is_some() })
        };
        files.iter().map(next).collect()
    }

    /// Whatever a member sent for it, a start is not asked for twice.
    pub fn note_answered(&mut self, row: Row) {
        self.0.entry(row).and_modify(|(start, _)| *start = start.and(Some(0)));
    }
}
