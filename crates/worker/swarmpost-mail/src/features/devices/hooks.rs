//! What the worker's other devices need to know of this one's letters.

use crate::letters::hooks::Feature;
use crate::letters::take::{Letter, Via};
use crate::{Result, Row, Tx};

pub(crate) struct Hooks;

impl Feature for Hooks {
    fn taken(&self, tx: &Tx, row: Row, Letter { record, .. }: &Letter, via: Via) -> Result<()> {
        let Some(head) = via.head() else { return Ok(()) };
        tx.devices().note_number(row, &record.mailbox, record.id, head.arrival.number)
    }

    fn saved(&self, tx: &Tx, row: Row) -> Result<()> {
        tx.devices().note_saved(row)
    }

    fn erasing(&self, tx: &Tx, row: Row) -> Result<()> {
        tx.devices().forget_number(row)
    }
}
