//! How the rest of the crate hears what becomes of letters. This module calls no feature by name.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use swarmpost_base::{MailboxId, MessageId, PublicKey, ShardId, codec};
use swarmpost_envelope::{Address, Opened};
use swarmpost_map::{Epochs, Map};
use swarmpost_store::{Mailbox, Record};
use swarmpost_wire::custody::Stub;
use swarmpost_wire::mail::Page;

use crate::letters::take::{Letter, Via};
use crate::{Result, Row, Tx, table};

/// What a feature keeps apart from letters, on its way into a backup or to a new device. Its encoding is a stored format.
#[derive(Serialize, Deserialize)]
pub(crate) struct FeatureState(u8, bytes::Bytes);

impl FeatureState {
    /// It is named by the table that it comes from.
    pub fn new(from: table::Kind, value: &impl Serialize) -> Self {
        Self(from as u8, codec::encode(value).into())
    }

    pub fn of<T: DeserializeOwned>(&self, table: table::Kind) -> Option<T> {
        (self.0 == table as u8).then(|| codec::decode(&self.1).ok()).flatten()
    }
}

/// Something that is built on letters. Each is told of everything, inside the transaction that does it.
#[allow(unused_variables)]
pub(crate) trait Feature {
    /// A letter has been stored, and is about to be delivered.
    fn taken(&self, tx: &Tx, row: Row, letter: &Letter, via: Via) -> Result<()> {
        Ok(())
    }

    /// A mailbox has brought the message with this ID again.
    fn repeated(&self, tx: &Tx, mailbox: &MailboxId, id: MessageId, opened: &Opened) -> Result<()> {
        Ok(())
    }

    /// The worker is writing to a person.
    fn addressing(&self, tx: &Tx, person: &Address) -> Result<()> {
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

    /// A letter that has just been saved has been given its swarm's date.
    fn dated(&self, tx: &Tx, row: Row, conversation: &PublicKey, record: &Record) -> Result<()> {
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

    /// A repair has found a letter whole. What the feature had noted of it may be lost.
    fn mended(&self, tx: &Tx, conversation: &PublicKey, record: &Record) -> Result<()> {
        Ok(())
    }

    /// What another store needs with one of a conversation's letters, or without a `letter` before them all.
    fn carried(
        &self,
        tx: &Tx,
        conversation: &PublicKey,
        letter: Option<&Record>,
    ) -> Result<Option<FeatureState>> {
        Ok(None)
    }

    /// That has come from another store. It may be another feature's.
    fn take_carried(&self, tx: &Tx, state: &FeatureState) -> Result<()> {
        Ok(())
    }

    /// A page has come, by the cursor or ahead of it, and its heads are about to be opened.
    fn page_came(&self, tx: &Tx, mailbox: &Mailbox, page: &Page) -> Result<()> {
        Ok(())
    }

    /// A mailbox has been read to its end, with this page.
    fn reached_end(&self, tx: &Tx, mailbox: &Mailbox, page: &Page) -> Result<()> {
        Ok(())
    }

    /// Some of a mailbox's items were gone before they could be fetched.
    fn missed(&self, tx: &Tx, mailbox: &MailboxId) -> Result<()> {
        Ok(())
    }

    /// A mailbox's swarm has given mail up. `has_gone_back` says that the cursor has shown it.
    fn mail_lost(&self, tx: &Tx, mailbox: &Mailbox, has_gone_back: bool) -> Result<()> {
        Ok(())
    }

    /// A mailbox is read again from its start, and its numbers may be other items' now.
    fn renumbered(&self, tx: &Tx, mailbox: &MailboxId) -> Result<()> {
        Ok(())
    }

    /// Sent mail has been checked against a map.
    fn map_checked(&self, tx: &Tx, map: &Map) -> Result<()> {
        Ok(())
    }

    /// The network has lost a map that this device had.
    fn map_lost(&self, tx: &Tx) -> Result<()> {
        Ok(())
    }

    /// A shard has saved mail, and has not lost it since.
    fn shard_saved(&self, tx: &Tx, map: &Map, shard: ShardId) -> Result<()> {
        Ok(())
    }

    /// Sent mail has been checked against a shard's epochs, which have `lost` some of it or none.
    fn shard_checked(
        &self,
        tx: &Tx,
        map: &Map,
        shard: ShardId,
        epochs: &Epochs,
        lost: &[Stub],
    ) -> Result<()> {
        Ok(())
    }

    /// A shard that was in doubt has answered.
    fn shard_answered(&self, tx: &Tx, shard: ShardId, epochs: &Epochs) -> Result<()> {
        Ok(())
    }
}

impl Tx<'_> {
    pub(crate) fn tell(&self, tell: impl FnMut(&&dyn Feature) -> Result<()>) -> Result<()> {
        self.features().iter().try_for_each(tell)
    }
}
