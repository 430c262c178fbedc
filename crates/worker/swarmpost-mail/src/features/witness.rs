//! What a letter says may have to outlast it. This is enough of the letter to judge, later, whether its author wrote it.

use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::Address;
use swarmpost_store::Record;

use crate::social::Doubt;
use crate::{Result, Tx};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Witness {
    pub id: MessageId,
    /// `None` for the worker's own sent mail, which is never in doubt.
    pub saved_at: Option<WallTime>,
}

impl Witness {
    /// For what the worker has decided without a letter.
    pub const NOBODY: Self = Self { id: MessageId([0; 16]), saved_at: None };

    pub fn of(record: &Record) -> Self {
        Self {
            id: record.id,
            saved_at: record.to.is_none().then(|| record.saved_at.unwrap_or(record.stored_at)),
        }
    }

    pub fn is_own(self) -> bool {
        self.saved_at.is_none()
    }

    pub fn doubt(self, tx: &Tx, author: &Address) -> Result<Option<Doubt>> {
        self.saved_at.map_or(Ok(None), |saved| tx.staff().doubt(author, self.id, saved))
    }

    /// The key that another store needs for [`Witness::adopt`].
    pub fn endorser(self, tx: &Tx, author: Address) -> Result<Option<PublicKey>> {
        tx.staff().endorser_of_letter(author, self.id)
    }

    pub fn adopt(self, tx: &Tx, author: Address, endorser: Option<PublicKey>) -> Result<()> {
        tx.staff().note_endorsed_letter(author, self.id, None, endorser)
    }
}
