//! Queueing messages. The caller packs them, so that the core need not wait for a codec.

use swarmpost_base::PublicKey;
use swarmpost_envelope::{Kind, Message, PHOTO_FILE_BYTES_MAX, Packed};
use swarmpost_mail::social::{InputError, Preparation, Problem, Unqueued};
use swarmpost_mail::{Error, MessageRef, Result, Row, Tx};

use super::Who;
use crate::request::{commands, queries};

const GONE: &str =
    "Not sent: it was sent or discarded in another tab. Send it again if you still want it to go.";
const UNQUEUED_MESSAGES_MAX: usize = 100;
const UNQUEUED_BYTES_MAX: u64 = 3 * PHOTO_FILE_BYTES_MAX as u64;

queries!(
    /// Every message in the outbox, or those for one conversation.
    fn Outbox(tx: &Tx, conversation: Option<PublicKey>) -> Result<Vec<Row>> {
        let is_for = |row, key| tx.entry(row).is_ok_and(|entry| entry.conversation == key);
        Ok(tx
            .outbox_rows()?
            .into_iter()
            .filter(|row| conversation.is_none_or(|key| is_for(*row, key)))
            .collect())
    }

    /// What a reply to a message of that conversation gives as its `about`.
    fn ReplyTo(tx: &Tx, to: Who, row: Row) -> Result<MessageRef> {
        tx.reply_to(&to.recipient(tx)?, row)
    }

    /// The messages that wait to be prepared, or could not be, in the order written.
    fn ListUnqueued(tx: &Tx) -> Result<Vec<Unqueued>> {
        tx.unqueued()
    }

    /// One of them, as it was written.
    fn GetUnqueued(tx: &Tx, id: u64) -> Result<Message> {
        tx.unqueued_message(id)
    }

    /// All of its text, where the list has only the start.
    fn GetUnqueuedText(tx: &Tx, id: u64) -> Result<String> {
        Ok(tx.unqueued_message(id)?.text)
    }
);

commands!(
    /// Puts a message in the outbox. Answers with its row, and with its group if it is a post.
    ///
    /// However often it is sent under one `label`, it is shown once. With a label, a [`Kind::Correction`] is sent as a
    /// message the first time, and corrects that message whenever its words differ.
    fn Post(tx: &Tx, to: Who, packed: Packed, label: Option<String>) -> Result<(Row, Option<PublicKey>)> {
        post(tx, Post { to, packed, label })
    }

    /// The same for several messages: all, or none.
    fn PostAll(tx: &Tx, posts: Vec<Post>) -> Result<Vec<(Row, Option<PublicKey>)>> {
        posts.into_iter().map(|one| post(tx, one)).collect()
    }

    /// The same, where one that is turned down costs no other.
    fn PostEach(tx: &Tx, posts: Vec<Post>) -> Result<Vec<Result<Row>>> {
        let each = posts.into_iter().map(|one| match tx.tables().attempt(|| post(tx, one))? {
            Err(error @ (Error::Input(_) | Error::Seal(_) | Error::OutboxFull | Error::NoRoom { .. })) => {
                Ok(Err(error))
            }
            posted => posted.map(|(row, _)| Ok(row)),
        });
        each.collect()
    }

    /// Queues a text at once, unless that would overtake a file. Anything else is stored as it is, to be prepared in its
    /// turn. It `replaces` the unqueued message that it was edited from, and the conversation's draft, if that
    /// still has the text `draft`. It answers the row `reply`, or else what the message that it replaces did.
    fn Accept(
        tx: &Tx,
        to: Who,
        message: Message,
        how: Preparation,
        replaces: Option<u64>,
        draft: Option<String>,
        reply: Option<Row>,
    ) -> Result<()> {
        let key = to.recipient(tx)?;
        if how == Preparation::Draft {
            return Err(Error::BadCall("a draft is not sent".into()));
        } else if let Some(text) = draft {
            super::page::end_draft(tx, &key, &text)?;
        }
        let (to, replaced) = (key, replaces.and_then(|id| tx.unqueued_message(id).ok()));
        let about = reply.map(|row| tx.reply_to(&to, row)).transpose()?.or(replaced.and_then(|it| it.about));
        let message = Message { about: about.or(message.about), ..message };
        if replaces.map(|id| tx.remove_unqueued(id)).transpose()? == Some(false) {
            return Err(InputError::Unreadable(GONE.into()).into());
        }
        let text = message.file_name.is_none().then(|| Packed::new(&message)).transpose()?;
        let waiting = tx.unqueued()?;
        let is_behind = waiting.iter().any(|one| one.conversation == to && one.problem.is_none());
        if let Some(text) = text.filter(|_| !is_behind) {
            return tx.post_packed(&to, text, None).map(drop);
        }
        let bytes = waiting.iter().map(|one| one.bytes).sum::<u64>()
            + (message.text.len() + message.data.len()) as u64;
        if waiting.len() >= UNQUEUED_MESSAGES_MAX || bytes > UNQUEUED_BYTES_MAX {
            return Err(Error::TooMuchToPrepare);
        }
        tx.keep_unqueued(&to, &message, how).map(drop)
    }

    /// Notes how often preparing an unqueued message has been begun.
    fn CountTries(tx: &Tx, id: u64, tries: u8) -> Result<()> {
        tx.update_unqueued(id, |one| one.tries = tries)
    }

    /// Notes why it cannot be queued.
    fn NoteProblem(tx: &Tx, id: u64, problem: Problem) -> Result<()> {
        tx.update_unqueued(id, |one| one.problem = Some(problem))
    }

    /// Queues it, unless another caller has done so meanwhile, or has told the worker that it is not sent.
    fn QueuePrepared(tx: &Tx, id: u64, packed: Packed) -> Result<()> {
        if let Some(one) = tx.unqueued()?.iter().find(|one| one.id == id && one.problem.is_none()) {
            tx.queue_prepared(one, packed)?;
        }
        Ok(())
    }

    /// Lets it go although its file may say where it was made.
    fn KeepLocation(tx: &Tx, id: u64) -> Result<()> {
        tx.update_unqueued(id, |one| {
            (one.preparation, one.tries, one.problem) = (Preparation::WithLocation, 0, None)
        })
    }

    /// Gives it up.
    fn Discard(tx: &Tx, id: u64) -> Result<()> {
        tx.remove_unqueued(id).map(drop)
    }

    /// Takes a message out of the outbox. Answers with whether an attempt may have stored it already.
    fn Cancel(tx: &Tx, row: Row) -> Result<bool> {
        tx.cancel_unsent(row)
    }

    /// Gives a message of the worker's new words. Answers with the correction's row.
    fn Correct(tx: &Tx, row: Row, text: String) -> Result<Row> {
        tx.correct(row, &text)
    }

    /// Takes one back. Answers with the withdrawal's row, or with its own if it had not left and is only cancelled.
    fn Withdraw(tx: &Tx, row: Row) -> Result<Row> {
        tx.withdraw(row)
    }

    /// The same, for the message that was sent under a label.
    fn WithdrawLabelled(tx: &Tx, to: Who, label: String) -> Result<Row> {
        tx.withdraw_labelled(&to.recipient(tx)?, &label)
    }

    /// Says "Got it" to an urgent message. Answers with the receipt's row.
    fn Acknowledge(tx: &Tx, row: Row) -> Result<Row> {
        tx.acknowledge(row)
    }

    /// Sends a message again that the network may have lost and that did not go again by itself, or that has expired.
    fn Resend(tx: &Tx, row: Row) -> Result<()> {
        tx.resend_lost(row)
    }

    /// Makes a message unknown whose attempt has gone unanswered for too long.
    fn Doubt(tx: &Tx, row: Row) -> Result<()> {
        tx.outgoing().doubt(row)
    }
);

fn post(tx: &Tx, Post { to, packed, label }: Post) -> Result<(Row, Option<PublicKey>)> {
    let key = to.recipient(tx)?;
    let row = match label {
        Some(label) if packed.message().kind == Kind::Correction => {
            let message = Message { kind: Kind::Message, ..packed.message().clone() };
            tx.post_or_correct(&key, packed.in_place_of(&message)?, &label)?
        }
        label => tx.post_packed(&key, packed, label.as_deref())?,
    };
    Ok((row, tx.admin_of(&key)?.map(|_| key)))
}
