//! A head that has been opened. If it is a new letter, it is given a row and [taken](Tx::take). Otherwise it is passed over.

use swarmpost_envelope::{Content, Opened};
use swarmpost_store::Record;

use crate::letters::display::Follows;
use crate::letters::notes::Note;
use crate::letters::stored;
use crate::letters::take::{Arrival, Head, Letter, Via};
use crate::{Result, Row, Tx};

impl Tx<'_> {
    /// Acts on a head that the cursor has come to.
    pub(crate) fn take_head(&self, arrival: &Arrival, mut opened: Opened, digest: [u8; 32]) -> Result<()> {
        self.rename_if_caption_came_alone(arrival, &mut opened)?;
        let (mailbox, id) = (arrival.mailbox, opened.message.unwrap_or(arrival.id));
        if arrival.awaited.any && self.pass_if_resent(arrival)? {
            return Ok(());
        }
        if mailbox == self.identity().mailbox() && opened.from == self.identity().address() {
            self.db.sent().echoed(&mailbox.0, id, None)?;
        }
        let is_new = self.first_sight(&mailbox, id)?;
        match &opened.content {
            _ if arrival.passed && !is_new => return Ok(()),
            Content::Group(event) if arrival.repeated || !is_new => {
                return self
                    .unless_rejected(|| {
                        self.gate().hear_again(&mailbox, id, arrival.saved_at, &opened, event)
                    })
                    .map(drop);
            }
            Content::Chat { manifest: Some(_), .. } => self.mend_file(arrival, &opened)?,
            _ => {}
        }
        if !is_new {
            self.tell(|feature| feature.repeated(self, &mailbox, id, &opened))?;
            return self.count_repeat(arrival, id, &opened);
        }
        let receipts = &std::mem::take(&mut opened.receipts);
        let head = Head { arrival, follows: Follows::of(&opened), digest, timer: opened.timer, receipts };
        let (letter, is_admitted) = self.admit(arrival, opened)?;
        let Letter { conversation, record } = &letter;
        let mut place = None;
        if is_admitted {
            let row = self.row_for(arrival, record)?;
            self.outrank_later_copy(conversation, record)?;
            let remains = self.remove_stand_in(conversation, record)?;
            place = self.is_unmet(conversation, record)?.then_some((row, remains));
        }
        let overtaken = !arrival.repeated && self.count_sequence(record)?;
        let Some((row, remains)) = place else {
            // It may have a stand-in, and has now been counted.
            self.clear_note(Note::Uncounted(mailbox), id)?;
            return self.remember_passed(record);
        };
        if !self.take(row, &letter, Via::Cursor(head))? {
            return Ok(());
        }
        if overtaken {
            self.show_where_written(row, conversation, record)?;
        }
        self.hand_on(remains, row, digest)?;
        self.follow_sent_half(row, conversation)
    }

    /// Shows a head that is ahead of the cursor, if it is a new one for a person to read. All else waits.
    pub(crate) fn show_head(&self, arrival: &Arrival, row: Row, mut opened: Opened) -> Result<()> {
        if !matches!(opened.content, Content::Chat { .. })
            || opened.message.is_some()
            || !self.first_sight(&arrival.mailbox, arrival.id)?
            || !self.db.ahead().is_free(row)?
        {
            return Ok(());
        }
        let (follows, digest) = (Follows::of(&opened), opened.content.digest());
        let receipts = &std::mem::take(&mut opened.receipts);
        let head = Head { arrival, follows, digest, timer: opened.timer, receipts };
        let (letter, is_admitted) = self.admit(arrival, opened)?;
        if !is_admitted
            || !self.is_worth_keeping(&letter)?
            || !self.is_unmet(&letter.conversation, &letter.record)?
        {
            return Ok(());
        }
        self.take(row, &letter, Via::Ahead(head))?;
        if arrival.awaited.is_crowded {
            self.meet_ahead(arrival)?;
        }
        self.follow_sent_half(row, &letter.conversation)
    }

    /// A new head's letter, and whether any conversation has it.
    fn admit(&self, arrival: &Arrival, opened: Opened) -> Result<(Letter, bool)> {
        let (mailbox, number, id) = (arrival.mailbox, arrival.number, opened.message.unwrap_or(arrival.id));
        if !opened.stamp.has_checked_address {
            self.write_plainly_if_new(&opened.from)?;
        }
        let conversation = self
            .unless_rejected(|| self.gate().admit(&mailbox, (id, number), arrival.saved_at, &opened))?
            .flatten();
        let Opened { from, stamp, content, endorser, former_endorser, .. } = opened;
        let record = Record {
            mailbox,
            id,
            from: from.0,
            device: stamp.device,
            sequence: stamp.sequence,
            written_at: stamp.written_at,
            stored_at: self.wall(),
            purpose: stored::purpose_of(&content),
            body: stored::body(content),
            to: None,
            saved_at: arrival.saved_at,
            endorsers: endorser.into_iter().chain(former_endorser).collect(),
        };
        let letter = Letter { conversation: conversation.unwrap_or(mailbox.0), record };
        Ok((letter, conversation.is_some()))
    }
}
