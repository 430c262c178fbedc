//! Each device numbers its letters to a mailbox, so that a reader notices a gap.

use swarmpost_base::MessageId;
use swarmpost_envelope::{Address, Opened};
use swarmpost_store::Record;

use crate::letters::notes::Note;
use crate::letters::take::Arrival;
use crate::{Event, Result, Tx};

impl Tx<'_> {
    /// How many of a sender's messages have been overtaken by later ones and are still missing.
    pub fn missing_from(&self, sender: &Address) -> Result<u64> {
        Ok(self.db.seen().missing_from(&sender.0)?)
    }

    /// Keeps a head that is passed over from counting as missing.
    pub(crate) fn count_passed(&self, arrival: &Arrival, opened: &Opened) -> Result<()> {
        if !arrival.repeated {
            let (stamp, sequence) = (opened.stamp, opened.stamp.sequence.try_into().unwrap_or(u32::MAX));
            self.db.seen().add_sequence(&opened.from.0, &arrival.mailbox, stamp.device, sequence)?;
        }
        if arrival.awaited.is_crowded { self.meet_ahead(arrival) } else { Ok(()) }
    }

    /// Counts a head that is not new, if it is known only from another store: as a letter, or as one that was deleted there.
    pub(crate) fn count_repeat(&self, arrival: &Arrival, id: MessageId, opened: &Opened) -> Result<()> {
        let (seen, from, stamp) = (self.db.seen(), &opened.from.0, opened.stamp);
        // Where a sender's count has yet to begin, what was deleted before a backup would count as missing.
        let is_carried = self.clear_note(Note::Uncounted(arrival.mailbox), id)? && seen.has_sender(from)?;
        let highest = seen.highest_sequence(from, &arrival.mailbox, stamp.device)?;
        let is_next = highest.is_some_and(|highest| u64::from(highest) < stamp.sequence);
        if is_carried || is_next { self.count_passed(arrival, opened) } else { Ok(()) }
    }

    /// Returns whether a later message from the same device has come first.
    pub(crate) fn count_sequence(&self, record: &Record) -> Result<bool> {
        let (sequence, Some(highest)) = self.note_sequence(record)? else { return Ok(false) };
        if let missing @ 1.. = sequence.saturating_sub(highest).saturating_sub(1) {
            self.emit(Event::Gap { from: Address(record.from), missing: missing.into() });
        }
        Ok(sequence < highest)
    }

    /// Returns a message's number from its device, and the highest before it.
    pub(crate) fn note_sequence(&self, record: &Record) -> Result<(u32, Option<u32>)> {
        // The sender chooses the number, so it is kept where arithmetic cannot overflow.
        let sequence = u32::try_from(record.sequence).unwrap_or(u32::MAX);
        Ok((sequence, self.db.seen().add_sequence(&record.from, &record.mailbox, record.device, sequence)?))
    }
}
