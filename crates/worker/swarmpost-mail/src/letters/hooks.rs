//! How the rest of the crate hears what becomes of letters. This module calls no feature by name.

use swarmpost_base::PublicKey;
use swarmpost_store::Record;

use crate::letters::take::{Letter, Via};
use crate::{Result, Row, Tx};

/// Something that is built on letters. Each is told of everything, inside the transaction that does it.
#[allow(unused_variables)]
pub(crate) trait Feature {
    /// A letter has been stored, and is about to be delivered.
    fn taken(&self, tx: &Tx, row: Row, letter: &Letter, via: Via) -> Result<()> {
        Ok(())
    }

    /// This device has written a letter, which is about to enter the outbox.
    fn written(&self, tx: &Tx, row: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        Ok(())
    }

    /// A received letter's parts have all come from its swarm.
    fn whole(&self, tx: &Tx, row: Row) -> Result<()> {
        Ok(())
    }

    /// More of a received letter can be read than before, or a person has read it.
    fn readable(&self, tx: &Tx, row: Row) -> Result<()> {
        Ok(())
    }

    /// A program has been handed a letter.
    fn handed_over(&self, tx: &Tx, row: Row) -> Result<()> {
        Ok(())
    }

    /// A letter has left the outbox, whether or not it was saved.
    fn left_outbox(&self, tx: &Tx, row: Row) -> Result<()> {
        Ok(())
    }

    /// A swarm has saved a letter. That is not told again for one that was lost.
    fn saved(&self, tx: &Tx, row: Row) -> Result<()> {
        Ok(())
    }

    /// A letter is about to be deleted for good.
    fn deleting(&self, tx: &Tx, row: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        Ok(())
    }

    /// A row is leaving the store. Its record may be damaged, and its letter may be about to take another.
    fn erasing(&self, tx: &Tx, row: Row) -> Result<()> {
        Ok(())
    }

    /// A person has deleted a conversation's last letter.
    fn emptied(&self, tx: &Tx, conversation: &PublicKey) -> Result<()> {
        Ok(())
    }
}

impl Tx<'_> {
    pub(crate) fn tell(&self, tell: impl FnMut(&&dyn Feature) -> Result<()>) -> Result<()> {
        self.features().iter().try_for_each(tell)
    }
}
