//! A message on its way out of one store, and into another.

use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::Address;
use swarmpost_store::{Body, Listed, Phase, Record, Setting};

use super::change::{Carried, Change, Changes, Countdown};
use super::copies::RECENT_MESSAGES_MAX;
use super::{Devices, Tally};
use crate::letters::notes::Note;
use crate::letters::stored::{self, reference};
use crate::letters::take::{Elsewhere, Letter, Via};
use crate::people::contacts::{About, Group};
use crate::social::Membership;
use crate::{Kind, Result, Row, State};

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
        self.carry_features(&conversation, Some(record), to)?;
        to.push(&kind(Box::new(Carried {
            conversation,
            stands_at: tx.db.carrying().stands_at(row)?,
            is_done: !is_sent || self.is_saved(row, phase)?,
            is_unread: unread,
            is_new,
            timer: tx.timers().countdown(row, record.id)?.map(countdown),
            endorser: if is_sent { None } else { tx.staff().endorser_of(record)? },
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
        self.carry_features(&key, None, to)
    }

    fn carry_features(
        self,
        conversation: &PublicKey,
        letter: Option<&Record>,
        to: &mut Changes,
    ) -> Result<()> {
        self.0.tell(|feature| {
            let state = feature.carried(self.0, conversation, letter)?;
            state.into_iter().for_each(|state| to.push(&Change::OfFeature(state)));
            Ok(())
        })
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
        let is_copied = Kind::numbered(record.purpose.kind).is_some_and(|kind| kind.rules().is_copied);
        if !is_sound || !is_copied || is_sent && !is_own {
            return Ok(());
        }
        if !is_sent && stands != Stands::AheadOfBacklog && stored::parts(record) == 0 {
            tx.remove_stand_in(conversation, record)?;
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
        tally.count(record, !carried.is_done);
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
        carried
            .timer
            .map_or(Ok(()), |it| tx.timers().end_by(row, it.timer, it.is_running.then_some(it.ends_at)))
    }

    fn add(self, carried: &Carried, stands: Stands) -> Result<Row> {
        let (tx, &Carried { conversation, stands_at, is_done, is_unread, is_new, .. }) = (self.0, carried);
        let (row, is_sent) = (self.row_for(stands)?, carried.record.to.is_some());
        if tx.about(&conversation)?.is_none_or(|about| is_sent && !about.written_to) {
            self.take_conversation(&conversation, About { written_to: is_sent, ..About::default() })?;
        }
        let countdown = carried.timer.map(|Countdown { timer, is_running, ends_at }| {
            let ends_at = if is_running || is_done { ends_at } else { WallTime(u64::MAX) };
            (timer, (is_running || is_sent).then_some(ends_at))
        });
        let is_stand_in = stands == Stands::AheadOfBacklog;
        let was = Elsewhere { stands_at, is_done, is_unread, is_new, is_stand_in, countdown };
        let mut record = carried.record.clone();
        record.endorsers.extend(carried.endorser.filter(|key| !record.endorsers.contains(key)));
        tx.take(row, &Letter { conversation, record }, Via::OtherStore(was)).map(|_| row)
    }

    /// The messages that came without their files, will not get them from their mailboxes, and are not yet in the feed.
    pub fn left_without_files(self) -> Result<Vec<Row>> {
        let (tx, mut rows) = (self.0, Vec::new());
        let unread = tx.awaited_ends()?;
        for row in tx.db.carrying().unfed_without_files()? {
            let Some(record) = tx.intact(row)? else { continue };
            let has_ended = || -> Result<bool> {
                let membership = tx.membership(&tx.listed(row)?.conversation)?;
                Ok(membership.is_some_and(|it| !matches!(it, Membership::Active | Membership::Invited)))
            };
            if !unread.contains(&record.mailbox) || has_ended()? {
                rows.push(row);
            }
        }
        Ok(rows)
    }

    /// Hears that another device has read a message, which this one may have yet to fetch.
    pub(super) fn take_mark(self, conversation: &PublicKey, id: MessageId) -> Result<()> {
        let (tx, rows) = (self.0, self.0.db.messages().received_among(Some(conversation), id..=id)?);
        match rows[..] {
            [] => tx.add_note(Note::ReadElsewhere(*conversation), id, None),
            [row] => tx.db.messages().mark_one_read(row).map(|()| tx.timers().start_if_read(row))?,
            // A member has used another's ID, and the mark does not say which was read.
            _ => Ok(()),
        }
    }
}
