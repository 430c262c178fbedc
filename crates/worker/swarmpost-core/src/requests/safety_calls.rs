//! Roll calls: asking a group who is safe, and answering.

use swarmpost_base::{MailboxId, MessageId, Now};
use swarmpost_mail::social::{Addressed, Answer, AnswerState, Board, SafetyCall};
use swarmpost_mail::{Result, Tx};

use super::Who;
use crate::Core;
use crate::request::{commands, controls, queries};

queries!(
    /// The roll calls that the worker has made or received, latest first.
    fn ListSafetyCalls(tx: &Tx) -> Result<Vec<SafetyCall>> {
        tx.safety_calls().list()
    }

    /// One of them.
    fn GetSafetyCall(tx: &Tx, number: u32) -> Result<SafetyCall> {
        tx.safety_calls().show(number)
    }

    /// Who has answered the worker's own. It lists `limit` people in each state, of those who match `search`.
    fn GetBoard(tx: &Tx, number: u32, search: String, limit: u32) -> Result<Board> {
        tx.safety_calls().board(number, &search, limit)
    }

    /// The whole board, as CSV.
    fn ExportBoard(tx: &Tx, number: u32) -> Result<String> {
        tx.safety_calls().export(number)
    }

    /// The answers to deleted calls that are not saved, each with how far it has come.
    fn ListHiddenAnswers(tx: &Tx) -> Result<Vec<(MessageId, AnswerState)>> {
        tx.safety_calls().hidden_answers()
    }

    /// Whether any answer or receipt has been neither saved nor refused.
    fn HasUnsentReplies(tx: &Tx) -> Result<bool> {
        tx.safety_calls().has_unsent()
    }
);

commands!(
    /// Asks each member of a group whether they are safe. It takes an admin. Answers with the call's number.
    fn StartSafetyCall(tx: &Tx, group: Who, order: String) -> Result<u32> {
        let key = group.recipient(tx)?;
        let number = tx.safety_calls().start(&key, &order)?;
        if let Some(post) = tx.tables().outbox().rows_for(&MailboxId(key))?.pop() {
            tx.check_names(Addressed::Message(post), group.naming(tx, key)?)?;
        }
        Ok(number)
    }

    /// Gives the worker's answer, or changes it.
    fn AnswerSafetyCall(tx: &Tx, number: u32, answer: Answer) -> Result<()> {
        tx.safety_calls().answer(number, &answer)
    }

    /// Shows the order again, or a new `text`, to all who have not answered.
    fn RemindSilent(tx: &Tx, number: u32, text: Option<String>) -> Result<()> {
        tx.safety_calls().remind(number, text.as_deref())
    }

    /// Removes a roll call from this device, with its posts and the answers to it.
    fn DeleteSafetyCall(tx: &Tx, number: u32) -> Result<()> {
        tx.safety_calls().delete(number)
    }

    /// Answers all roll calls that wait for it, or else those that were last answered. Answers with their numbers.
    fn AnswerCurrentSafetyCalls(tx: &Tx, answer: Answer) -> Result<Vec<u32>> {
        tx.safety_calls().answer_current(&answer)
    }
);

controls!(
    /// Ends the random wait of answers and receipts, as before hanging up. With `unless_staying`, they go on waiting
    /// if any caller keeps the device connected.
    fn SendReplies((core, now): (&mut Core, Now), unless_staying: bool) -> Result<()> {
        let waits = core.engine.store().read(now.wall, |tx| tx.safety_calls().next_due())?.is_some();
        if waits && !(unless_staying && core.engine.is_staying()) {
            core.commit(now.wall, |tx| tx.safety_calls().send_now())?;
        }
        Ok(())
    }
);
