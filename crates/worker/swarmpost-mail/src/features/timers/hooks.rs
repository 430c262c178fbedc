//! When a letter gets its timer, and when that starts.

use swarmpost_base::PublicKey;
use swarmpost_store::Record;

use crate::letters::hooks::Feature;
use crate::letters::take::{Letter, Via};
use crate::{Result, Row, Tx};

pub(crate) struct Hooks;

impl Feature for Hooks {
    fn taken(&self, tx: &Tx, row: Row, letter: &Letter, via: Via) -> Result<()> {
        let Letter { conversation, record } = letter;
        match via {
            Via::Cursor(head) | Via::Ahead(head) => {
                let (found, endorser) = ((record, head.arrival.number), record.endorsers.first().copied());
                tx.timers().note_received(row, conversation, found, head.timer, endorser)
            }
            Via::OtherStore(was) => {
                let kept =
                    if record.to.is_none() { tx.timers().kept_end(conversation, record)? } else { None };
                let Some((timer, end)) = kept.or(was.countdown) else { return Ok(()) };
                tx.timers().resume(row, record.id, timer, end)?;
                was.countdown.map_or(Ok(()), |(timer, end)| tx.timers().end_by(row, timer, end))
            }
        }
    }

    fn written(&self, tx: &Tx, row: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        tx.timers().note_queued(row, conversation, record.id)
    }

    fn whole(&self, tx: &Tx, row: Row) -> Result<()> {
        tx.timers().note_whole(row)
    }

    fn readable(&self, tx: &Tx, row: Row) -> Result<()> {
        tx.timers().start_if_read(row)
    }

    fn handed_over(&self, tx: &Tx, row: Row) -> Result<()> {
        tx.timers().start(row)
    }

    fn left_outbox(&self, tx: &Tx, row: Row) -> Result<()> {
        tx.timers().start(row)
    }

    fn deleting(&self, tx: &Tx, _: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        tx.timers().forget_end(conversation, record)
    }

    fn erasing(&self, tx: &Tx, row: Row) -> Result<()> {
        tx.timers().forget(row)
    }
}
