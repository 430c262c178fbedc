//! What a person has yet to be told.

use std::collections::BTreeSet;

use swarmpost_base::Now;
use swarmpost_mail::{Result, Row, State, Tx};

use crate::Core;
use crate::feed::{self, Cursor, News, Page, Token, Topic};
use crate::request::{commands, controls, queries};

/// What [`GetIntake`] gives.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Intake {
    delivery: u64,
    files: BTreeSet<Row>,
}

controls!(
    /// Up to `limit` pieces of news on a topic. Reading moves no cursor.
    fn ReadFeed((core, now): (&mut Core, Now), topic: Topic, cursor: Cursor, limit: u32) -> Result<Page> {
        let read =
            |tx: &Tx, at: &Cursor| feed::gather(tx, topic).and_then(|()| feed::read(tx, topic, at, limit));
        if topic != Topic::Mail {
            return core.commit(now.wall, |tx| read(tx, &cursor));
        }
        let mut cursor = cursor;
        // A full disk must not keep mail from a reader.
        core.commit(now.wall, |tx| feed::note_reader(tx, &mut cursor)).ok();
        // No more mail is handed out while the marks of the last cannot be stored.
        let page = core.write(now.wall, |tx| read(tx, &cursor))?;
        Ok(Page { is_checking_senders: super::link::is_checking_senders(core, now)?, ..page })
    }
);

queries!(
    /// One entry of the feed, unless a page would now leave it out.
    fn GetNews(tx: &Tx, token: Token, only_new: bool) -> Result<Option<News>> {
        feed::read_one(tx, token, only_new)
    }

    /// Whether a timer has erased any mail that follows this entry.
    fn HasDisappeared(tx: &Tx, after: Token) -> Result<bool> {
        tx.has_disappeared_after(after.place(tx)?)
    }

    /// How far mail has come in, for [`CountReceived`].
    fn GetIntake(tx: &Tx) -> Result<Intake> {
        let messages = tx.tables().messages();
        Ok(Intake {
            delivery: messages.last_delivery()?,
            files: messages.unnoted(u32::MAX)?.into_iter().collect(),
        })
    }

    /// How many messages have come since then and are still new, if only as word that their file is held.
    fn CountReceived(tx: &Tx, since: Intake) -> Result<usize> {
        let messages = tx.tables().messages();
        let new = messages.unshown_after(since.delivery)?.into_iter().chain(messages.unnoted(u32::MAX)?);
        Ok(BTreeSet::from_iter(new).difference(&since.files).count())
    }

    /// The messages that have failed, and whose sender has not been answered so.
    fn UnreportedFailures(tx: &Tx) -> Result<Vec<Row>> {
        tx.unreported_failures()
    }

    /// How far an outgoing message's latest delivery has come, or had when the message was erased.
    fn GetOutcome(tx: &Tx, row: Row) -> Result<State> {
        tx.outcome(row)
    }

    /// How many of these messages are saved, and which have failed.
    fn Outcomes(tx: &Tx, rows: Vec<Row>) -> Result<(u64, Vec<Row>)> {
        let (mut saved, mut failed) = (0, Vec::new());
        for row in rows {
            match tx.outcome(row) {
                Ok(State::Saved) => saved += 1,
                Ok(State::Failed) => failed.push(row),
                _ => {}
            }
        }
        Ok((saved, failed))
    }

    /// Whether a message failed because its ID is taken, and not by damage.
    fn IsIdTaken(tx: &Tx, row: Row) -> Result<bool> {
        tx.is_id_taken(row)
    }
);

commands!(
    /// Moves the cursor of a [`Cursor::Reader`] on to a token.
    fn Advance(tx: &Tx, reader: String, to: Token) -> Result<()> {
        tx.tables().feed().advance(&feed::reader(&reader), to.place(tx)?)?;
        tx.place_of_reader(&reader)?.map_or(Ok(()), |_| feed::note_reader(tx, &mut Cursor::Reader(reader)))
    }

    /// Notes that a person has been shown these messages as they are now, which starts their timers.
    fn StartTimers(tx: &Tx, rows: Vec<Row>) -> Result<()> {
        rows.into_iter().try_for_each(|row| tx.note_text_shown(row))
    }

    /// Notes that a person has had a message's file, or its long text. It stays new if they have yet to see its caption.
    fn MarkSaved(tx: &Tx, row: Row, with_text: bool) -> Result<()> {
        if with_text || tx.is_text_noted(row)? {
            tx.mark_shown(row)?;
        }
        Ok(())
    }

    /// Notes that whoever asked for these messages to be sent has been answered that they failed.
    fn MarkReported(tx: &Tx, rows: Vec<Row>) -> Result<()> {
        rows.into_iter().try_for_each(|row| tx.mark_failure_reported(row))
    }
);
