//! Which letters are hidden, and which are about another.

use swarmpost_base::{MessageId, PublicKey};

use crate::{Result, Row, Transaction};

/// Holds for a row of `messages` that has a line in its conversation.
pub(crate) const HAS_LINE: &str =
    "NOT EXISTS (SELECT 1 FROM relations WHERE relations.row = messages.row AND is_hidden)";

/// See [`Transaction::relations`].
pub struct Relations<'a>(&'a Transaction<'a>);

impl Transaction<'_> {
    /// The letters that are hidden, or are about another.
    pub fn relations(&self) -> Relations<'_> {
        Relations(self)
    }
}

impl Relations<'_> {
    /// Lists a letter, unless it is neither.
    pub fn add(
        &self,
        row: Row,
        conversation: &PublicKey,
        is_hidden: bool,
        about: Option<(PublicKey, MessageId)>,
    ) -> Result<()> {
        if !is_hidden && about.is_none() {
            return Ok(());
        }
        let about = about.map(|about| self.name(conversation, about));
        self.0.run("INSERT OR REPLACE INTO relations VALUES (?, ?, ?)", (row, is_hidden, about))
    }

    /// Whether a letter is hidden.
    pub fn is_hidden(&self, row: Row) -> Result<bool> {
        self.0.value("SELECT EXISTS (SELECT 1 FROM relations WHERE row = ? AND is_hidden)", [row])
    }

    /// The letters that are about the one with this author and ID, in the order of display.
    pub fn about(&self, conversation: &PublicKey, letter: (PublicKey, MessageId)) -> Result<Vec<Row>> {
        let sql =
            "SELECT row FROM relations CROSS JOIN messages USING (row) WHERE about = ? ORDER BY display, row";
        self.0.column(sql, [self.name(conversation, letter)])
    }

    /// Those of them that are hidden.
    pub fn hidden_about(&self, conversation: &PublicKey, letter: (PublicKey, MessageId)) -> Result<Vec<Row>> {
        self.0.column(
            "SELECT row FROM relations WHERE about = ? AND is_hidden",
            [self.name(conversation, letter)],
        )
    }

    fn name(&self, conversation: &PublicKey, (author, id): (PublicKey, MessageId)) -> [u8; 20] {
        self.0.database.vault.blind(&[&conversation.0[..], &author.0, &id.0].concat())
    }
}
