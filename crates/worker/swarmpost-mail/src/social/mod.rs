//! Contacts, groups, requests and blocking: whom mail is from and to, as a person thinks of it.
//!
//! It all runs inside the store's transactions, as methods of [`Tx`], and knows nothing of the network.

mod listing;
mod lost;
mod missed;
mod needs;
mod progress;
mod quotes;
pub(crate) mod search;
pub mod testing;
#[cfg(test)]
mod tests;
mod unqueued;
mod unread;

use swarmpost_base::{MailboxId, MessageId, PublicKey, WallTime};
use swarmpost_envelope::{Address, Content, Destination, Message, Opened, Packed};
use swarmpost_store::Keys;

pub use crate::features::devices::{
    BACKUP_WINDOW_BYTES, BackupPlace, DeviceError, Devices, Grant, OtherDevice, Restoring, Tally, is_backup,
};
pub use crate::features::receipts::Receipt;
pub use crate::features::revisions::{CORRECTION_BYTES_MAX, Revised};
pub use crate::features::safety_calls::{
    Answer, AnswerState, Board, BoardEntry, BoardVersion, Gap, Headcount, OwnAnswer, Position, Safety,
    SafetyCall, SafetyCallError, SafetyCalls, Wording,
};
pub use crate::groups::staff::{
    Colleague, ColleagueState, Difference, DifferenceKind, Doubt, Enrolment, Failure, Import, Invitation,
    Rebuff, StaffError,
};
pub use crate::groups::{
    Answered, GROUP_MEMBERS_MAX, GROUPS_MAX, GroupEvent, GroupEventKind, Groups, Leaving, Owed, OwedKind,
    Task, TaskName, Urgency, Word,
};
pub(crate) use crate::groups::{Route, Whole};
pub use crate::input_error::InputError;
pub use crate::people::contacts::Membership;
pub use crate::people::locks::Access;
pub use crate::people::moved_names::NAME_MOVED;
pub use crate::people::names::NAME_CHARACTERS_MAX;
pub use listing::{Conversation, File, FileState, GroupSummary, Line, LineState, parse_key};
pub use missed::Missed;
pub use needs::{Need, NeedKind};
pub use progress::Progress;
pub use quotes::Quote;
pub use swarmpost_store::{Preparation, Problem, Unqueued};
pub use swarmpost_wire::mail::Room;

use crate::{Draft, Result, Row, State, Tx};

impl Tx<'_> {
    /// Queues a message for the person or group that [`Tx::resolve`] found.
    ///
    /// A `label` fixes the message's ID, so that its readers see it once however often it is posted.
    pub fn post(&self, conversation: &PublicKey, message: Message, label: Option<&str>) -> Result<Row> {
        self.post_packed(conversation, Packed::new(&message)?, label)
    }

    /// [`Tx::post`], for a message that was packed outside the transaction.
    pub fn post_packed(&self, conversation: &PublicKey, packed: Packed, label: Option<&str>) -> Result<Row> {
        let packed = match label {
            Some(label) => {
                packed.with_label(crate::letters::labels::stand_in(label).as_deref().unwrap_or(label))
            }
            None => packed,
        };
        let id = label.map(|label| self.id_for(conversation, label, &packed)).transpose()?;
        self.post_under(conversation, &packed, id)
    }

    /// The same, by an ID. See [`Draft::id`].
    pub(crate) fn post_under(
        &self,
        conversation: &PublicKey,
        packed: &Packed,
        id: Option<MessageId>,
    ) -> Result<Row> {
        self.check_access()?;
        let message = packed.message().clone();
        let about = self.about(conversation)?.unwrap_or_default();
        if about.group.is_some() {
            self.groups().take_up(conversation)?;
        }
        if about.group.is_none() {
            return self.queue_packed(&Draft { id, ..Draft::to(Address(*conversation), message) }, packed);
        }
        self.check_may_post(conversation)?;
        self.queue_packed(&Draft { id, ..Draft::new(Destination::Members(*conversation), message) }, packed)
    }

    /// Takes what [`Tx::post`] queued out of the outbox. Returns whether an attempt may have stored it already.
    pub fn cancel_unsent(&self, row: Row) -> Result<bool> {
        if self.entry(row)?.notice {
            Err(InputError::NoticeStays.into())
        } else if self.cancel(row)? {
            self.review_cancelled(row)?;
            Ok(*self.entry(row)?.latest_state() == State::Abandoned)
        } else {
            Err(InputError::NotInOutbox(row).into())
        }
    }
}

/// Whether a stranger started a conversation, and the worker has not taken it up.
pub(crate) fn is_request(tx: &Tx, conversation: &PublicKey) -> Result<bool> {
    tx.about(conversation)?.map_or(Ok(false), |about| tx.is_request(conversation, &about))
}

/// Whether a person's mail is a request, or would start one.
pub(crate) fn is_stranger(tx: &Tx, person: &Address) -> Result<bool> {
    tx.is_request(&person.0, &tx.about(&person.0)?.unwrap_or_default())
}

/// Forgets a conversation whose messages are deleted, unless it has a name or a block.
pub(crate) fn forget_if_unknown(tx: &Tx, conversation: &PublicKey) -> Result<()> {
    if tx.about(conversation)?.is_some_and(|about| about.name.is_none() && !about.blocked) {
        tx.db.conversations().remove(conversation)?;
        tx.timers().forget_conversation(conversation)?;
    }
    Ok(())
}

/// Judges each new and authentic head, in the mailbox's order, inside the transaction that moves the cursor.
/// Returns the conversation that shows it, or `None` if it is passed over.
///
/// Whatever a sender wrote, this fails only if the store does: an error here would stop the cursor for good.
pub(crate) fn admit(
    tx: &Tx,
    mailbox: &MailboxId,
    (id, number): (MessageId, u64),
    saved_at: Option<WallTime>,
    opened: &Opened,
) -> Result<Option<PublicKey>> {
    if *mailbox == tx.identity().mailbox() {
        return admit_personal(tx, id, saved_at, opened);
    }
    let group = match (tx.db.mailboxes().get(mailbox)?.keys, tx.groups().released_at(mailbox)?) {
        (Keys::Group(group), _) if tx.groups().is_after_end(&group, &opened.from, number)? => {
            return Ok(None);
        }
        (Keys::Group(group), _) | (_, Some((group, true))) => group,
        (_, Some(_)) => return Ok(None),
        // A mailbox that an integrator reads by its keys alone is a conversation of its own.
        (_, None) => return Ok(Some(mailbox.0)),
    };
    if let Content::Group(notice) = &opened.content {
        tx.groups().hear(mailbox, opened.from, notice)?;
    }
    if opened.from == tx.identity().address() && tx.echoed(&group, id, opened.record)? {
        tx.timers().note_announced(&group, opened.timer, saved_at)?;
        tx.safety_calls().note_echo(opened)?;
        return Ok(None);
    }
    let shown = matches!(opened.content, Content::Chat { .. }) && !tx.safety_calls().is_needless(opened)?;
    if shown {
        tx.groups().note_author(&group, &opened.from)?;
    }
    Ok(shown.then_some(group))
}

fn admit_personal(
    tx: &Tx,
    id: MessageId,
    saved_at: Option<WallTime>,
    opened: &Opened,
) -> Result<Option<PublicKey>> {
    let conversation = opened.from.0;
    match (&opened.content, tx.about(&conversation)?) {
        (Content::Group(event), _) => {
            tx.groups().hear_letter(&tx.identity().mailbox(), id, saved_at, opened, event).map(|()| None)
        }
        (Content::Chat { .. }, Some(_)) => Ok(Some(conversation)),
        (Content::Chat { .. }, None) => {
            tx.put_about(&conversation, &crate::people::contacts::About::default())?;
            Ok(Some(conversation))
        }
    }
}
