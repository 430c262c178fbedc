//! The outbox. A message's ID and ciphertext are fixed here before any attempt.

use rand::RngExt;
use swarmpost_base::{MailboxId, MessageId, PublicKey, codec};
use swarmpost_envelope::{Address, Destination, Message, Stamp};
use swarmpost_wire::mail::Item;

use super::messages::{Phase, Record};
use super::settings::DEVICE;
use crate::{Entry, Error, Result, Row, State, Tx};

/// The most messages that may wait in the outbox.
pub const OUTBOX_MESSAGES_MAX: u32 = 100_000;

/// A message of up to this size never has parts.
const ONE_PIECE_BYTES: usize = 8000;

/// How much of a labelled message's ID depends on the label alone, so that its recipient can tell a repeat.
pub(super) const LABEL_ID_BYTES: usize = 8;

/// A message to be queued.
#[derive(Clone, Debug)]
pub struct Draft {
    /// Whom it is sealed for.
    pub to: Destination,
    /// The conversation that shows it.
    pub conversation: PublicKey,
    /// What it says.
    pub message: Message,
    /// Random if `None`. Queueing an ID that the conversation already has changes nothing. No two devices may use
    /// one ID for different content; [`Tx::labelled_id`] sees to that.
    pub id: Option<MessageId>,
    /// Holds it back until its mailbox has been read to the end on the present link, in case the group has moved on.
    pub gated: bool,
}

impl Draft {
    /// A message for one person or group, in the conversation named by its mailbox.
    pub fn new(to: Destination, message: Message) -> Self {
        Self { conversation: to.mailbox().0, to, message, id: None, gated: false }
    }

    /// A message for one person.
    pub fn to(address: Address, message: Message) -> Self {
        Self::new(Destination::Person(address), message)
    }

    /// Sets the ID.
    pub fn with_id(self, id: MessageId) -> Self {
        Self { id: Some(id), ..self }
    }
}

impl Tx<'_> {
    /// The ID that `label` stands for in a conversation, so that queueing it again changes nothing.
    ///
    /// A swarm names parts by their message's ID, so the ID of a message in parts also depends on its content.
    /// Otherwise another device could save its head over this one's parts, and nobody could open the mixture.
    pub fn labelled_id(&self, conversation: &PublicKey, label: &str, message: &Message) -> Result<MessageId> {
        let name = self.identity().message_id(conversation, label);
        if let Some(id) = self.column("SELECT id FROM labels WHERE name = ?", [name.0])?.pop() {
            return Ok(MessageId(id));
        }
        if message.text.len() + message.data.len() <= ONE_PIECE_BYTES
            || self.find(conversation, name, true)?.is_some()
        {
            return Ok(name);
        }
        let hashes =
            [message.text.as_bytes(), &message.data].map(|content| *blake3::hash(content).as_bytes());
        let secret =
            self.identity().derive_secret("swarmpost 1 id in parts", &codec::encode(&(name, hashes)));
        let mut id = name.0;
        id[LABEL_ID_BYTES..].copy_from_slice(&secret[LABEL_ID_BYTES..name.0.len()]);
        self.execute("INSERT INTO labels VALUES (?, ?)", (name.0, id))?;
        Ok(MessageId(id))
    }

    /// Seals a message and puts it in the outbox.
    pub fn queue(&self, draft: &Draft) -> Result<Row> {
        let id = draft.id.unwrap_or_else(|| MessageId(self.random(|random| random.random())));
        if let Some(row) = self.find(&draft.conversation, id, true)? {
            // Other content under a cancelled message's ID must not bring that message back.
            let Entry { state, mailbox, .. } = self.entry(row)?;
            if matches!(state, State::Cancelled | State::Failed) && self.says(row, &draft.message)? {
                self.seal_again(row, &draft.to, &draft.message)?;
                if mailbox != draft.to.mailbox() {
                    self.doubt(row)?;
                }
            }
            return Ok(row);
        }
        // The span of places is cheap to read, and is never less than the count.
        let span: i64 = self.value(
            "SELECT coalesce((SELECT max(place) FROM outbox) - (SELECT min(place) FROM outbox) + 1, 0)",
            [],
        )?;
        if span >= OUTBOX_MESSAGES_MAX.into()
            && self.value::<u32>("SELECT count(*) FROM outbox", [])? >= OUTBOX_MESSAGES_MAX
        {
            return Err(Error::OutboxFull);
        }
        let mailbox = draft.to.mailbox();
        let stamp = self.next_stamp(&mailbox)?;
        let (opened, items) =
            swarmpost_envelope::seal(self.identity(), &draft.to, id, stamp, &draft.message)?;
        let record =
            Record { mailbox, id, opened, to: Some((draft.to.clone(), draft.gated)), stored_at: self.wall };
        let row = self.insert_message(None, &draft.conversation, &record)?;
        self.enter_outbox(row, &mailbox, &items, draft.gated, false)?;
        Ok(row)
    }

    /// Takes a message out of the outbox. Returns whether it was there.
    pub fn cancel(&self, row: Row) -> Result<bool> {
        let queued = self.leave_outbox(row)?;
        if queued {
            self.set_phase(row, Phase::Cancelled)?;
        }
        Ok(queued)
    }

    /// Has refused mail tried again now, instead of after its back-off.
    pub fn retry_refused(&self) -> Result<()> {
        self.changes.borrow_mut().retry |=
            self.execute("UPDATE outbox SET settled = 0 WHERE settled", [])? > 0;
        Ok(())
    }

    /// Puts a saved or cancelled message back in the outbox under its ID. The recipient still sees it once.
    pub fn resend(&self, row: Row) -> Result<()> {
        let (to, _) = self.record(row)?.to.ok_or(Error::NoMessage)?;
        if self.outbox_state(row)?.is_some() { Ok(()) } else { self.reseal(row, &to) }
    }

    /// Seals an outgoing message again for another destination, under its ID, and puts it at the back of the outbox.
    pub fn reseal(&self, row: Row, to: &Destination) -> Result<()> {
        self.seal_again(row, to, &self.content(row)?)
    }

    fn seal_again(&self, row: Row, to: &Destination, message: &Message) -> Result<()> {
        let old = self.record(row)?;
        let made_up = old.is_made_up();
        let (_, gated) = old.to.filter(|_| !made_up).ok_or(Error::NoMessage)?;
        let mailbox = to.mailbox();
        let moved = mailbox != old.mailbox;
        // What may have been stored once must never be called refused.
        let doubted = match self.outbox_state(row)? {
            Some(State::Queued | State::Refused(_)) => false,
            Some(_) => true,
            None => !moved,
        };
        let stamp = match moved {
            true => Stamp { written_at: old.opened.stamp.written_at, ..self.next_stamp(&mailbox)? },
            false => old.opened.stamp,
        };
        let (opened, items) = swarmpost_envelope::seal(self.identity(), to, old.id, stamp, message)?;
        let record = Record { mailbox, opened, to: Some((to.clone(), gated)), ..old };
        self.leave_outbox(row)?;
        self.drop_parts(row)?;
        self.execute("UPDATE messages SET sealed = ? WHERE row = ?", (self.seal(&record), row.0))?;
        self.set_phase(row, Phase::UnderWay)?;
        self.enter_outbox(row, &mailbox, &items, gated, doubted)
    }

    fn next_stamp(&self, mailbox: &MailboxId) -> Result<Stamp> {
        let device: u32 = self.required_setting(DEVICE)?;
        let sequence: i64 = self.value(
            "INSERT INTO sequences VALUES (1, x'', ?, 0, 1, 1, 1)
             ON CONFLICT DO UPDATE SET highest = highest + 1 RETURNING highest",
            [mailbox.as_bytes()],
        )?;
        Ok(Stamp { device, sequence: sequence as u64, written_at: self.wall })
    }

    fn enter_outbox(
        &self,
        row: Row,
        mailbox: &MailboxId,
        items: &[Item],
        gated: bool,
        doubted: bool,
    ) -> Result<()> {
        let (head, parts) = items.split_last().expect("sealing gives at least a head");
        for (index, part) in (0u16..).zip(parts) {
            self.execute("INSERT INTO parts VALUES (?, ?, ?)", (row.0, index, &part.body[..]))?;
            self.execute("INSERT OR REPLACE INTO uploads (row, part) VALUES (?, ?)", (row.0, index))?;
        }
        self.execute(
            "INSERT INTO outbox (row, mailbox, parts, gated, doubted, sealed) VALUES (?, ?, ?, ?, ?, ?)",
            (row.0, mailbox.as_bytes(), parts.len() as u16, gated, doubted, self.seal(&(mailbox, head))),
        )?;
        self.changes.borrow_mut().outbox.push(*mailbox);
        Ok(())
    }

    pub(super) fn leave_outbox(&self, row: Row) -> Result<bool> {
        let Some(mailbox) = self.column("DELETE FROM outbox WHERE row = ? RETURNING mailbox", [row.0])?.pop()
        else {
            return Ok(false);
        };
        self.execute("DELETE FROM uploads WHERE row = ?", [row.0])?;
        self.changes.borrow_mut().outbox.push(MailboxId(PublicKey(mailbox)));
        Ok(true)
    }
}
