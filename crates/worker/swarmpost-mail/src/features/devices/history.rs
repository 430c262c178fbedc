//! A message on its way out of one store, and into another.

use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::Address;
use swarmpost_store::{Body, Listed, Loss, Phase, Record, Setting};

use super::change::{Carried, Change, Changes, Countdown};
use super::copies::RECENT_MESSAGES_MAX;
use super::{Devices, Tally};
use crate::letters::stored;
use crate::letters::take::short_hash;
use crate::people::contacts::{About, Group};
use crate::social::Membership;
use crate::{MessageRef, Result, Row, State};

/// The first and last of the rows that are left for the history that linking brings. What of it the mailboxes no longer
/// hold is older than all that they do, and comes later.
const HISTORY_ROWS: Setting<(Row, Row)> = Setting::new("rows for history");
/// Set once that history has come to mail which a mailbox still held. What was sent after that is not older.
const HISTORY_HAS_CAUGHT_UP: Setting<()> = Setting::new("history has caught up");

/// Where a message that comes from another store stands.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stands {
    InHistory,
    Next,
    AheadOfBacklog,
}

impl Devices<'_> {
    pub(super) fn await_history(self) -> Result<()> {
        self.0.set_setting(
            HISTORY_ROWS,
            &self.0.db.messages().set_rows_aside(RECENT_MESSAGES_MAX)?.into_inner(),
        )
    }

    fn row_for(self, stands: Stands) -> Result<Row> {
        let left = if stands == Stands::InHistory { self.0.setting(HISTORY_ROWS)? } else { None };
        match left {
            // A repair may have brought an earlier note of them back.
            Some((row, last)) if row <= last && self.0.db.ahead().is_free(row)? => {
                self.0.set_setting(HISTORY_ROWS, &(Row(row.0 + 1), last)).map(|()| row)
            }
            _ => Ok(self.0.db.messages().next_row()?),
        }
    }

    /// Writes a message, and its parts if they are here and `with_parts`. Returns whether they were written.
    pub(super) fn carry(
        self,
        listed: Listed,
        kind: fn(Box<Carried>) -> Change,
        with_parts: bool,
        to: &mut Changes,
    ) -> Result<bool> {
        let (tx, &Listed { row, conversation, phase, new, unread, ref record, .. }) = (self.0, &listed);
        let (is_sent, of, parts) = (record.to.is_some(), reference(record), stored::parts(record));
        // One that is ahead of a backlog is whole before it is done.
        let has_parts = with_parts
            && stored::manifest(record).is_some()
            && (is_sent || phase == Phase::Done || tx.entry(row)?.state == State::Delivered)
            && !tx.lacks_parts(row, record)?;
        let long_text = if has_parts { None } else { self.long_text_to_carry(&listed)? };
        let countdown = |(timer, ends_at): (swarmpost_envelope::Timer, Option<WallTime>)| Countdown {
            timer,
            is_running: ends_at.is_some(),
            ends_at: ends_at.unwrap_or(WallTime(tx.wall().0 + u64::from(timer.seconds) * 1000)),
        };
        let is_new = new || !is_sent && phase == Phase::UnderWay;
        to.push(&kind(Box::new(Carried {
            conversation,
            stands_at: tx.db.carrying().stands_at(row)?,
            is_done: !is_sent || self.is_saved(row, phase)?,
            is_unread: unread,
            is_new,
            timer: tx.timers().countdown(row, record.id)?.map(countdown),
            endorser: if is_sent { None } else { tx.staff().endorser_to_carry(record)? },
            record: listed.record,
        })));
        long_text.into_iter().for_each(|text| to.push(&Change::LongText(conversation, of, text)));
        for index in (0..parts).filter(|_| has_parts) {
            to.push(&Change::Part { conversation, of, is_new, index, body: tx.db.files().part(row, index)? });
        }
        Ok(has_parts)
    }

    pub(super) fn is_saved(self, row: Row, phase: Phase) -> Result<bool> {
        Ok(phase == Phase::Done || self.0.db.deliveries().was_saved(row)?)
    }

    /// Writes what a conversation's messages need before them.
    pub(super) fn carry_conversation(self, key: PublicKey, to: &mut Changes) -> Result<()> {
        self.0.about(&key)?.into_iter().for_each(|about| to.push(&Change::Conversation(key, about)));
        self.0.timers().in_force(&key)?.into_iter().for_each(|timer| to.push(&Change::Timer(key, timer)));
        Ok(())
    }

    /// Writes what is known of a sender's sign-outs and revocation.
    pub(super) fn carry_moves(self, person: Address, to: &mut Changes) -> Result<()> {
        let (moves, dated) = (self.0.locks().moves(&person)?, self.0.staff().dated_to_carry(&person)?);
        if moves.latest().is_some() || dated.is_revoked() {
            to.push(&Change::Moves(person, moves, dated));
        }
        Ok(())
    }

    /// Names and blocks come as facts, and so do the groups that can still be found.
    pub(super) fn take_conversation(self, key: &PublicKey, theirs: About) -> Result<()> {
        let (tx, written_to) = (self.0, theirs.written_to);
        let about = match (tx.about(key)?, theirs.group) {
            (Some(own), _) => About { written_to: own.written_to || written_to, ..own },
            (None, None) => About { written_to, ..About::default() },
            (None, Some(_)) if *key == tx.identity().address().0 => return Ok(()),
            (None, Some(group)) => About {
                name: Some(tx.name_like(&theirs.name.unwrap_or_default(), key, &group.admin)?),
                group: Some(Group { membership: Membership::Left, ..group }),
                written_to,
                blocked: false,
            },
        };
        tx.put_about(key, &about)
    }

    pub(super) fn take_message(self, carried: Carried, stands: Stands, tally: &mut Tally) -> Result<()> {
        let (tx, Carried { conversation, record, timer, .. }) = (self.0, &carried);
        let (is_sent, is_own) = (record.to.is_some(), record.from == tx.identity().address().0);
        let is_sound = match &record.body {
            Body::Chat { .. } => stored::content(record).is_some_and(|content| content.check().is_ok()),
            Body::FileDeleted { bytes, .. } => u32::try_from(*bytes).is_ok(),
            Body::Group(_) | Body::Sealed { .. } => false,
        };
        if !is_sound || is_sent && !is_own {
            return Ok(());
        }
        if !is_sent && stands != Stands::AheadOfBacklog && stored::parts(record) == 0 {
            self.remove_stand_in(conversation, record)?;
        }
        // A post is one message, whichever device wrote it. A note to oneself has two halves.
        let here = match is_sent {
            _ if *conversation != tx.identity().address().0 => tx.row_of(conversation, reference(record))?,
            true => tx.find(conversation, record.id, true)?,
            false => tx.received_row(conversation, reference(record))?,
        };
        if let Some(row) = here {
            if stands == Stands::InHistory {
                tx.set_setting(HISTORY_HAS_CAUGHT_UP, &())?;
            }
            return self.update(row, &carried);
        } else if tx.has_deleted(conversation, record)? {
            return Ok(());
        }
        // Mail that had yet to be saved may be nowhere else, so its timer starts only now.
        if let Some(timer) = timer.filter(|it| it.ends_at <= tx.wall() && (it.is_running || carried.is_done))
        {
            // One that was unread may still be, and its swarm then serves it.
            return if timer.is_running {
                self.add(&carried, Stands::Next).and_then(|row| tx.delete(row))
            } else {
                Ok(())
            };
        }
        let is_recent =
            is_sent && stands == Stands::InHistory && tx.setting(HISTORY_HAS_CAUGHT_UP)?.is_some();
        self.add(&carried, if is_recent { Stands::Next } else { stands })?;
        tally.messages += 1;
        tally.unsent += u64::from(!carried.is_done);
        Ok(())
    }

    fn update(self, row: Row, carried: &Carried) -> Result<()> {
        let (tx, own) = (self.0, self.0.listed(row)?);
        if own.unread && !carried.is_unread {
            tx.db.messages().mark_one_read(row)?;
            tx.timers().start_if_read(row)?;
        } else if matches!(own.phase, Phase::Abandoned | Phase::Cancelled) && carried.is_done {
            tx.db.messages().set_phase(row, Phase::Done)?;
        }
        Ok(())
    }

    fn add(self, carried: &Carried, stands: Stands) -> Result<Row> {
        let (tx, Carried { conversation, record, .. }) = (self.0, carried);
        let (messages, has_parts) = (tx.db.messages(), stored::parts(record) > 0);
        let (row, time) =
            (self.row_for(stands)?, tx.db.display().now(tx.wall())? - (tx.wall() - carried.stands_at));
        let is_sent = record.to.is_some();
        if tx.about(conversation)?.is_none_or(|about| is_sent && !about.written_to) {
            self.take_conversation(conversation, About { written_to: is_sent, ..About::default() })?;
        }
        messages.add(row, time, conversation, record)?;
        if is_sent {
            // Its own device may have sent it since, or been told not to. So it goes again only if the worker asks.
            messages.set_phase(row, if carried.is_done { Phase::Done } else { Phase::Abandoned })?;
            if matches!(record.body, Body::Chat { label: Some(_), .. })
                && tx.tied_id(conversation, record.id)?.is_none()
            {
                tx.tie(conversation, record.id)?;
                tx.remember_sent(row, conversation, record, true)?;
            }
        } else {
            if stands == Stands::AheadOfBacklog {
                self.add_stand_in(row, record, carried.is_new)?;
            } else {
                tx.remember(conversation, record, Some(row))?;
            }
            tx.db.seen().add(&name("uncounted", &record.mailbox.0, record.id), Some(row))?;
            tx.staff().note_endorser(row, record, carried.endorser)?;
            tx.staff().note_letter(record, carried.endorser)?;
            if !carried.is_unread || self.was_read_elsewhere(conversation, record.id)? {
                messages.mark_one_read(row)?;
            }
            if has_parts {
                // They may follow, or come from the swarm when its head is met there.
                messages.lose(row, Loss::Elsewhere).and_then(|()| messages.note(row, true))?;
                self.await_end_of(record.mailbox)?;
            } else {
                self.deliver(row, carried.is_new)?;
            }
        }
        if let Some(Countdown { timer, is_running, ends_at }) = carried.timer {
            let ends_at = if is_running || carried.is_done { ends_at } else { WallTime(u64::MAX) };
            tx.timers().resume(row, record.id, timer, (is_running || is_sent).then_some(ends_at))?;
        }
        Ok(row)
    }

    /// Returns whether that has made a file whole.
    pub(super) fn take_part(
        self,
        conversation: &PublicKey,
        of: MessageRef,
        is_new: bool,
        index: u16,
        body: &[u8],
    ) -> Result<bool> {
        let (tx, files, mut is_whole) = (self.0, self.0.db.files(), false);
        for row in
            [tx.find(conversation, of.id, true)?, tx.received_row(conversation, of)?].into_iter().flatten()
        {
            let record = tx.listed(row)?.record;
            let Some(manifest) = stored::manifest(&record).filter(|it| index < it.parts()) else { continue };
            if !tx.lacks_parts(row, &record)? || manifest.open_part(index, body).is_err() {
                continue;
            }
            files.add_part(row, index, body)?;
            files.remove_partial(row, index)?;
            if tx.lacks_parts(row, &record)? {
                continue;
            }
            is_whole = true;
            if record.to.is_none() {
                tx.changes.borrow_mut().downloads |= files.remove_download(row)?;
                let bytes = u64::from(manifest.unpacked_bytes()).max(manifest.sealed_bytes() as u64);
                files.want(row, bytes, crate::social::is_request(tx, conversation)?)?;
                // The cursor delivers one that is ahead of it.
                if !tx.db.ahead().is_early(row)? {
                    self.deliver(row, is_new).and_then(|()| tx.timers().start_if_read(row))?;
                }
            }
        }
        Ok(is_whole)
    }

    fn deliver(self, row: Row, is_new: bool) -> Result<()> {
        let (messages, record) = (self.0.db.messages(), self.0.listed(row)?.record);
        if self.stand_in(&record.mailbox, record.id)? == Some(row) {
            messages.set_phase(row, Phase::Done)?;
            self.await_end_of(record.mailbox)?;
        } else if messages.deliver(row)? && !is_new {
            messages.mark_shown(row)?;
        }
        Ok(())
    }

    /// Hears that another device has read a message, which this one may have yet to fetch.
    pub(super) fn take_mark(self, conversation: &PublicKey, id: MessageId) -> Result<()> {
        let (tx, rows) = (self.0, self.0.db.messages().received_among(Some(conversation), id..=id)?);
        match rows[..] {
            [] => Ok(tx.db.seen().add(&name("read", conversation, id), None)?),
            [row] => tx.db.messages().mark_one_read(row).map(|()| tx.timers().start_if_read(row))?,
            // A member has used another's ID, and the mark does not say which was read.
            _ => Ok(()),
        }
    }

    pub(crate) fn was_read_elsewhere(self, conversation: &PublicKey, id: MessageId) -> Result<bool> {
        Ok(self.0.db.seen().contains(&name("read", conversation, id))?)
    }

    /// Whether a head that has been seen came by another device or a backup, and is now met in its mailbox for the first time.
    pub(crate) fn meets_carried(self, mailbox: &PublicKey, id: MessageId) -> Result<bool> {
        let (seen, name) = (self.0.db.seen(), name("uncounted", mailbox, id));
        Ok(seen.contains(&name)? && seen.remove(&name).map(|()| true)?)
    }
}

pub(super) fn reference(record: &Record) -> MessageRef {
    MessageRef { author: Address(record.from), id: record.id }
}

/// What `seen` knows such a note by.
pub(super) fn name(what: &str, place: &PublicKey, id: MessageId) -> [u8; 16] {
    short_hash(&place.0, &[what.as_bytes(), &id.0].concat())
}
