//! Roll calls: asking a group who is safe, and answering.

use swarmpost_base::Now;
use swarmpost_mail::social::{Answer, AnswerState, Board, Position, Room, SafetyCall, Wording};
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

    /// How far the worker's unsaved calls for help have come, or without `needs_help` the answers that end those.
    fn ListUnsavedAnswers(tx: &Tx, needs_help: bool) -> Result<Vec<AnswerState>> {
        tx.safety_calls().unsaved_answers(needs_help)
    }

    /// Whether the worker is known to have another device, which may have given a later order.
    fn HasOtherDevices(tx: &Tx) -> Result<bool> {
        tx.has_other_devices()
    }

    /// What more the worker's own mailbox took when it was last read.
    fn GetRoom(tx: &Tx) -> Result<Room> {
        tx.room()
    }

    /// A position as people type it.
    fn ReadPosition(_tx: &Tx, text: String) -> Result<Position> {
        Ok(text.parse::<Position>()?)
    }

    /// Whether any answer or receipt has been neither saved nor refused.
    fn HasUnsentReplies(tx: &Tx) -> Result<bool> {
        tx.safety_calls().has_unsent()
    }
);

commands!(
    /// Asks each member of a group whether they are safe. It takes an admin. Answers with the call's number.
    /// `voice` is a recording of the order, beside which its text may be empty.
    fn StartSafetyCall(tx: &Tx, group: Who, order: String, voice: Option<Vec<u8>>) -> Result<u32> {
        tx.safety_calls().start(&group.recipient(tx)?, Wording { text: &order, voice: voice.as_deref() })
    }

    /// Gives the worker's answer, or changes it. `version` is the one that they were shown, or else the one in force.
    fn AnswerSafetyCall(tx: &Tx, number: u32, version: Option<String>, answer: Answer) -> Result<()> {
        match version {
            Some(version) => tx.safety_calls().answer_version(number, &version, &answer),
            None => tx.safety_calls().answer(number, &answer),
        }
    }

    /// Shows the order again to all who have not answered it.
    fn RemindSilent(tx: &Tx, number: u32) -> Result<()> {
        tx.safety_calls().remind(number)
    }

    /// Gives the order new words, which every member is asked to answer.
    fn CorrectSafetyCall(tx: &Tx, number: u32, order: String, voice: Option<Vec<u8>>) -> Result<()> {
        tx.safety_calls().correct(number, Wording { text: &order, voice: voice.as_deref() })
    }

    /// Takes the order off every member's screen.
    fn CloseSafetyCall(tx: &Tx, number: u32) -> Result<()> {
        tx.safety_calls().close(number)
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
