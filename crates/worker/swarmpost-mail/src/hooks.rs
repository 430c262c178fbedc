//! Joins letters to what is built on them. A new feature adds itself to the list here.

use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;
use swarmpost_store::Record;

use crate::letters::hooks::Feature;
use crate::letters::stored;
use crate::letters::take::{Letter, Via};
use crate::{Result, Row, Tx, features, social};

impl Tx<'_> {
    /// In the order in which they are told. Trust comes first, since the others ask for its verdict.
    pub(crate) fn features(&self) -> &'static [&'static dyn Feature] {
        &[&Trust, &features::timers::Hooks, &RollCalls, &features::devices::Hooks, &Conversations]
    }
}

struct Trust;

impl Feature for Trust {
    fn taken(&self, tx: &Tx, row: Row, Letter { record, .. }: &Letter, _: Via) -> Result<()> {
        if record.to.is_some() {
            return Ok(());
        }
        // A repair would forget what is kept under a row that is about to go.
        let (author, row) = (Address(record.from), stored::rules(record).is_kept.then_some(row));
        for key in &record.endorsers {
            tx.staff().note_endorsed_letter(author, record.id, row, Some(*key))?;
        }
        tx.staff().note_letter(record, record.endorsers.first().copied())
    }
}

struct RollCalls;

impl Feature for RollCalls {
    /// Another store brings its calls by themselves, with their answers.
    fn taken(&self, tx: &Tx, _: Row, letter: &Letter, via: Via) -> Result<()> {
        let Some(head) = via.head().filter(|_| stored::rules(&letter.record).is_shown) else { return Ok(()) };
        tx.safety_calls().note_post(&letter.conversation, &letter.record, Some(head.arrival.number))
    }

    fn written(&self, tx: &Tx, _: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
        tx.safety_calls().note_post(conversation, record, None)
    }

    fn deleting(&self, tx: &Tx, row: Row, _: &PublicKey, record: &Record) -> Result<()> {
        tx.safety_calls().note_deleting(row, record)
    }

    fn emptied(&self, tx: &Tx, conversation: &PublicKey) -> Result<()> {
        tx.safety_calls().forget_all_in(conversation)
    }
}

struct Conversations;

impl Feature for Conversations {
    fn emptied(&self, tx: &Tx, conversation: &PublicKey) -> Result<()> {
        social::forget_if_unknown(tx, conversation)
    }
}
