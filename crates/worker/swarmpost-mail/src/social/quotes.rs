//! Replies. A reply only names the message that it answers, so a quote lasts exactly as long as those words stand.

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;

use super::{InputError, Line};
use crate::{Entry, Kind, MessageRef, Result, Row, Tx};

/// The message that a reply answers. The field names are its JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quote {
    /// Its row, if it is on this device. Otherwise nothing is known of it.
    pub row: Option<Row>,
    /// See [`Line::id`].
    pub id: String,
    /// Its sender's address.
    pub from: Option<String>,
    /// See [`Line::from_name`].
    pub from_name: Option<String>,
    /// The start of its text, unless that no longer stands.
    pub text: String,
    /// Its file's name.
    pub file: Option<String>,
    /// See [`Line::superseded`].
    pub superseded: bool,
    /// See [`Line::withdrawn`].
    pub withdrawn: bool,
}

impl Tx<'_> {
    /// What a reply to a message gives as [`swarmpost_envelope::Message::about`].
    pub fn reply_to(&self, conversation: &PublicKey, row: Row) -> Result<MessageRef> {
        let entry = self.entry(row)?;
        if entry.conversation != *conversation || entry.notice || self.is_hidden(row)? {
            return Err(InputError::NotInConversation(row).into());
        }
        Ok(entry.reference())
    }

    /// A reply names the very version that it answers. Later words are not quoted, since it was no answer to them.
    pub(super) fn quote_in(&self, reply: &Entry) -> Result<Option<Quote>> {
        let Some(about) = reply.message.about.filter(|_| reply.message.kind == Kind::Message) else {
            return Ok(None);
        };
        let row = match self.row_of(&reply.conversation, about)? {
            // A damaged message must not take its replies with it.
            Some(row) if !self.is_hidden(row)? && self.intact(row)?.is_some() => row,
            _ => return Ok(Some(Quote { id: HEXLOWER.encode(&about.id.0), ..Quote::default() })),
        };
        let Line { id, from, from_name, text, file, superseded, withdrawn, .. } =
            self.brief_line(self.entry(row)?)?;
        let (text, file) = (if superseded { String::new() } else { text }, file.map(|file| file.name));
        Ok(Some(Quote { row: Some(row), id, from: Some(from), from_name, text, file, superseded, withdrawn }))
    }
}
