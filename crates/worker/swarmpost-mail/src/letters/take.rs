//! The one way in. Whether a letter came by the cursor, ahead of it, from another device or from a backup, it is stored here.

use swarmpost_base::{MailboxId, MessageId, PublicKey, WallTime};
use swarmpost_envelope::{Tally, Timer};
use swarmpost_store::{Body, Loss, Phase, Record, Time};

use crate::letters::ahead::Awaited;
use crate::letters::display::{Follows, Timing};
use crate::letters::notes::Note;
use crate::letters::stored;
use crate::{Error, Event, Result, Row, Tx};

/// A letter on its way in. Its record has its kind, what it is about, and the evidence of who wrote it.
pub(crate) struct Letter {
    pub conversation: PublicKey,
    pub record: Record,
}

/// The way by which a letter has come.
#[derive(Clone, Copy)]
pub(crate) enum Via<'a> {
    /// Its mailbox's cursor has come to it.
    Cursor(Head<'a>),
    /// It lies ahead of the cursor. It is shown now, and delivered when the cursor passes it.
    Ahead(Head<'a>),
    /// Another device or a backup had it.
    OtherStore(Elsewhere),
}

impl<'a> Via<'a> {
    pub fn head(self) -> Option<Head<'a>> {
        match self {
            Self::Cursor(head) | Self::Ahead(head) => Some(head),
            Self::OtherStore(_) => None,
        }
    }
}

/// What a letter's head says that its record does not keep.
#[derive(Clone, Copy)]
pub(crate) struct Head<'a> {
    pub arrival: &'a Arrival<'a>,
    pub follows: Follows,
    pub digest: [u8; 32],
    /// Its conversation's timer, as its author knew it.
    pub timer: Option<Timer>,
    pub receipts: &'a [Tally],
}

/// Where a head was found.
pub(crate) struct Arrival<'a> {
    pub mailbox: MailboxId,
    /// The item's, which need not be its message's.
    pub id: MessageId,
    pub number: u64,
    pub saved_at: Option<WallTime>,
    pub expires_at: WallTime,
    /// Whether the cursor is past its number already.
    pub passed: bool,
    /// Whether it was acted on before a repair set the cursor back.
    pub repeated: bool,
    /// The row that is set aside for its number.
    pub reserved: Option<Row>,
    pub timing: &'a Timing,
    pub awaited: &'a Awaited,
}

/// How a letter stood in another store.
#[derive(Clone, Copy)]
pub(crate) struct Elsewhere {
    /// Its place in the order of display.
    pub stands_at: WallTime,
    /// Whether it was received, or has been saved.
    pub is_done: bool,
    pub is_unread: bool,
    /// Whether no program has been handed it.
    pub is_new: bool,
    /// Whether it only stands in until its mailbox brings it.
    pub is_stand_in: bool,
    /// Its timer, and its end if that has been fixed.
    pub countdown: Option<(Timer, Option<WallTime>)>,
}

impl Tx<'_> {
    /// Stores a letter that its conversation has not had, in a free `row`, and tells the features. Returns whether it stays.
    pub(crate) fn take(&self, row: Row, letter: &Letter, via: Via) -> Result<bool> {
        let Letter { conversation, record } = letter;
        let time = match via {
            Via::Cursor(head) | Via::Ahead(head) => {
                self.time_for(head.arrival, row, conversation, head.follows.time)?
            }
            Via::OtherStore(was) => self.db.display().now(self.wall())? - (self.wall() - was.stands_at),
        };
        self.add_letter(row, time, conversation, record)?;
        match via {
            Via::Cursor(head) => self.place_head(row, letter, head, time, false)?,
            Via::Ahead(head) => self.place_head(row, letter, head, time, true)?,
            Via::OtherStore(was) if record.to.is_some() => self.place_sent(row, letter, was)?,
            Via::OtherStore(was) => self.place_received(row, letter, was)?,
        }
        if self.is_read_already(row, letter, via)? {
            self.db.messages().mark_one_read(row)?;
        }
        self.tell(|feature| feature.taken(self, row, letter, via))?;
        let stays = self.is_worth_keeping(letter)?;
        match via {
            Via::Ahead(head) => self.db.ahead().mark_early(row, &record.mailbox, &head.digest)?,
            _ if !stays || record.to.is_some() || stored::parts(record) > 0 => {}
            Via::Cursor(head) => self.deliver(row, record, head.digest)?,
            Via::OtherStore(was) => self.deliver_carried(row, was.is_new)?,
        }
        if stays { Ok(true) } else { self.delete(row).map(|()| false) }
    }

    fn place_head(&self, row: Row, letter: &Letter, head: Head, time: Time, is_early: bool) -> Result<()> {
        let (Letter { conversation, record }, arrival) = (letter, head.arrival);
        if arrival.mailbox != self.identity().mailbox() {
            self.db.display().sort_events(conversation, head.follows.record, row, time)?;
        }
        if !is_early {
            self.db.mailboxes().pass_time(&arrival.mailbox, time)?;
        }
        self.remember(conversation, record, Some(row))?;
        let has_parts = stored::parts(record) > 0;
        if (is_early || has_parts) && stored::rules(record).is_shown && stored::head_shows_it(record) {
            self.emit(Event::Shown { row, mailbox: record.mailbox, id: record.id });
        }
        if has_parts {
            self.db.deliveries().set_item(row, arrival.id)?;
            self.await_parts(row, record, arrival.number, arrival.expires_at)?;
        }
        Ok(())
    }

    fn place_sent(&self, row: Row, Letter { conversation, record }: &Letter, was: Elsewhere) -> Result<()> {
        // Its own device may have sent it since, or been told not to. So it goes again only if the worker asks.
        self.db.messages().set_phase(row, if was.is_done { Phase::Done } else { Phase::Abandoned })?;
        if matches!(record.body, Body::Chat { label: Some(_), .. })
            && self.tied_id(conversation, record.id)?.is_none()
        {
            self.tie(conversation, record.id)?;
            self.remember_sent(row, conversation, record, true)?;
        }
        Ok(())
    }

    fn place_received(&self, row: Row, letter: &Letter, was: Elsewhere) -> Result<()> {
        let (Letter { conversation, record }, messages) = (letter, self.db.messages());
        if was.is_stand_in {
            self.add_stand_in(row, record, was.is_new)?;
        } else {
            self.remember(conversation, record, Some(row))?;
        }
        self.add_note(Note::Uncounted(record.mailbox), record.id, Some(row))?;
        if stored::parts(record) > 0 {
            // They may follow, or come from the swarm when its head is met there.
            messages.lose(row, Loss::Elsewhere).and_then(|()| messages.note(row, true))?;
            self.await_end_of(record.mailbox)?;
        }
        Ok(())
    }

    fn is_read_already(&self, row: Row, Letter { conversation, record }: &Letter, via: Via) -> Result<bool> {
        let me = self.identity().address().0;
        Ok(match via {
            _ if record.to.is_some() => false,
            _ if !stored::rules(record).is_shown => true,
            _ if self.has_note(Note::ReadElsewhere(*conversation), record.id)? => true,
            Via::OtherStore(was) => !was.is_unread,
            _ if record.mailbox.0 == me => self.other_half(row)?.is_some(),
            // The worker wrote it, on another device.
            _ => record.from == me,
        })
    }

    /// Delivers a message that is whole, unless it must wait for the cursor.
    pub(crate) fn deliver(&self, row: Row, record: &Record, digest: [u8; 32]) -> Result<()> {
        let (mailbox, id) = (record.mailbox, record.id);
        if stored::parts(record) > 0 {
            self.tell(|feature| feature.whole(self, row))?;
        }
        if !self.db.ahead().is_early(row)? {
            if self.complete(row, record)? {
                self.emit(Event::Delivered { row, mailbox, id, digest });
            }
        } else if !stored::head_shows_it(record) {
            self.emit(Event::Shown { row, mailbox, id });
        }
        Ok(())
    }

    /// Makes a received letter done. Returns whether programs are now to be handed it.
    pub(crate) fn complete(&self, row: Row, record: &Record) -> Result<bool> {
        let messages = self.db.messages();
        Ok(match stored::rules(record).notifies {
            true => messages.deliver(row)?,
            false => messages.set_phase(row, Phase::Done).map(|()| false)?,
        })
    }

    /// Runs what a message calls for. If that fails for any reason but the store itself, it is undone and the page
    /// goes on, since the same failure would otherwise block the mailbox for good.
    pub(crate) fn unless_rejected<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
        self.db.undo_if_none(|| match work() {
            Err(error @ (Error::Store(_) | Error::Damaged(_))) => Err(error),
            done => Ok(done
                .inspect_err(|error| tracing::warn!(%error, "passing over a message that cannot be acted on"))
                .ok()),
        })
    }
}

pub(crate) fn short_hash(key: &[u8; 32], subject: &[u8]) -> [u8; 16] {
    *blake3::keyed_hash(key, subject).as_bytes().first_chunk().expect("a hash has 32 bytes")
}
