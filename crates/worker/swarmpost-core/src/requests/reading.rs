//! Stored messages, and which of them a person has read.

use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_mail::social::{Line, Need};
use swarmpost_mail::{Entry, Error, Result, Row, State, Tx};

use crate::request::{commands, queries};

/// An answer that lists messages ends once it holds this much text.
pub(crate) const ANSWER_TEXT_BYTES: usize = 1 << 20;

/// A message in a [`Thread`]. The field names are the chat page's JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shown {
    /// The message.
    #[serde(flatten)]
    pub line: Line,
    /// Whether a person has yet to see it.
    pub unread: bool,
    /// Whether it has come ahead of a backlog.
    pub ahead: bool,
    /// Whether it is the row that was asked for, or after it.
    pub onward: bool,
    /// Whether its text is still in the swarm.
    pub textless: bool,
    /// Whether the line has only the start of its text.
    pub cut: bool,
    /// Whether its file is on its way, and [`super::GetSketch`] has a picture of it.
    pub legible: bool,
}

/// A conversation's unread messages, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unread {
    /// All the urgent ones.
    pub urgent: Vec<Row>,
    /// The first of any kind.
    pub first: Vec<Row>,
}

queries!(
    /// One message, without the contents of its parts.
    fn GetEntry(tx: &Tx, row: Row) -> Result<Entry> {
        tx.entry(row)
    }

    /// One message with its names filled in, and all of its text if that is on the device.
    fn GetLine(tx: &Tx, row: Row) -> Result<Line> {
        line(tx, row)
    }

    /// The same for the first of these, as many as fit one answer. One that has been deleted gives `None`.
    fn GetLines(tx: &Tx, rows: Vec<Row>) -> Result<Vec<Option<Line>>> {
        let (mut lines, mut bytes) = (Vec::new(), 0);
        for row in rows {
            let line = match line(tx, row) {
                Err(Error::NoMessage) => None,
                // The next call fails, once those before it have been shown.
                Err(_) if !lines.is_empty() => break,
                line => Some(line?),
            };
            bytes += line.as_ref().map_or(0, |line| line.text.len());
            lines.push(line);
            if bytes >= ANSWER_TEXT_BYTES {
                break;
            }
        }
        Ok(lines)
    }

    /// The last `limit` messages of a conversation that come before a row, oldest first.
    fn History(tx: &Tx, conversation: PublicKey, before: Option<Row>, limit: u32) -> Result<Vec<Row>> {
        Ok(tx.history(&conversation, before, limit)?.iter().map(|entry| entry.row).collect())
    }

    /// The first `limit` messages whose files are still in the swarm.
    fn WaitingFiles(tx: &Tx, limit: u32) -> Result<Vec<Row>> {
        tx.awaited_files(limit)
    }

    /// A stretch of a conversation for a person to read: so many messages `before` a row, and so many `from` it on.
    /// Without a row, the last ones. Each text is cut to `text_bytes`.
    fn Thread(
        tx: &Tx,
        conversation: PublicKey,
        at: Option<Row>,
        before: u32,
        from: u32,
        text_bytes: usize,
    ) -> Result<Vec<Shown>> {
        let mut entries = tx.thread(&conversation, at, before)?;
        let earlier = entries.len();
        if let Some(at) = at {
            entries.extend(tx.history_from(&conversation, at, from)?);
        }
        let shown = entries.into_iter().enumerate().map(|(place, entry)| {
            let textless =
                entry.text_bytes > 0 && matches!(entry.state, State::Held { .. } | State::Downloading);
            let legible = entry.state == State::Downloading && tx.sketch(entry.row)?.is_some();
            let (unread, ahead, mut line) =
                (entry.unread, tx.is_ahead_of_backlog(entry.row)?, tx.line(entry)?);
            let cut = line.text.len() > text_bytes;
            line.text = line.text[..line.text.floor_char_boundary(text_bytes)].to_owned();
            Ok(Shown { line, unread, ahead, onward: place >= earlier, textless, cut, legible })
        });
        shown.collect()
    }

    /// Calls for help, open roll calls, unread urgent mail and the worker's refused messages, in that order.
    fn ListNeeds(tx: &Tx) -> Result<Vec<Need>> {
        tx.needs()
    }

    /// A conversation's urgent unread messages, and the first `limit` of any kind.
    fn GetUnread(tx: &Tx, conversation: PublicKey, limit: u32) -> Result<Unread> {
        Ok(Unread { urgent: tx.unread_urgent(&conversation)?, first: tx.unread(&conversation, None, limit)? })
    }
);

commands!(
    /// Counts a conversation as read as far as a message, but for its urgent ones.
    fn MarkRead(tx: &Tx, conversation: PublicKey, row: Row) -> Result<()> {
        tx.mark_read_but_urgent(&conversation, row)
    }

    /// Counts these messages as read.
    fn MarkSeen(tx: &Tx, rows: Vec<Row>) -> Result<()> {
        rows.into_iter().try_for_each(|row| tx.mark_one_read(row))
    }
);

fn line(tx: &Tx, row: Row) -> Result<Line> {
    let entry = tx.entry(row)?;
    let (is_notice, line) = (entry.notice, tx.line(entry)?);
    Ok(if is_notice { Line { text: "(a change to a group)".to_owned(), ..line } } else { line })
}
