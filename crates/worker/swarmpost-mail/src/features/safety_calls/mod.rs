//! Roll calls, in which a group's admin asks each member whether they are safe. `journal/decisions/device/roll-call.md` has the reasons.
//!
//! The order is an urgent post whose label names the call. Replies are notices to the admin's own mailbox.

mod board;
mod carrying;
mod heard;
mod judging;
mod listing;
mod released;
mod replies;
mod sending;
#[cfg(test)]
mod tests;

use std::collections::btree_map::{BTreeMap, Entry};

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, PublicKey, WallTime};
use swarmpost_envelope::{Address, Content, Destination, Message, Opened};
use swarmpost_store::{Body, Record, Setting};

pub use board::{Board, BoardEntry, Headcount, Safety};
pub(crate) use carrying::Shared;
pub use listing::{AnswerState, OwnAnswer, SafetyCall};
use replies::Answers;
pub(crate) use replies::Reply;
pub use replies::{Answer, Position};

use crate::social::{Doubt, InputError, LineState, is_request};
use crate::table::{Kind, Table};
use crate::{Draft, Error, MessageRef, Result, Row, Tx};

/// By [`Call::key`].
const CALLS: Table<Call> = Table::new(Kind::SafetyCall);
const LAST_NUMBER: Setting<u32> = Setting::new("roll calls");
/// The call's ID follows. A reminder's label goes on after that.
const LABEL: &str = "roll-call-";
/// It leads the text, for readers whose release shows only a post.
const HEADING: &str = "Roll call: ";
/// So that the order travels in a head, which low-data mode never holds back.
const ORDER_BYTES_MAX: usize = 2000;
/// Anyone can make a group, and its calls must not flood the list. Older ones show once it is accepted.
const STRANGERS_CALLS_MAX: usize = 4;
/// It keeps the place of a post that was deleted by hand, or cancelled and then erased.
const WITHDRAWN: MessageId = MessageId([0; 16]);

/// Why a roll call, or an answer to one, was turned down.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum SafetyCallError {
    #[error("a roll call's order has 1 to {ORDER_BYTES_MAX} bytes")]
    BadOrder,
    #[error("a note has at most {} bytes", replies::NOTE_BYTES_MAX)]
    LongNote,
    #[error("a position is a latitude from -90 to 90 and a longitude from -180 to 180, such as -1.68,29.23")]
    BadPosition,
    #[error("this device has no roll call {0}")]
    Unknown(u32),
    #[error("only whoever called that roll call can do that")]
    NotYours,
    #[error("you called that roll call yourself")]
    Yours,
    #[error("that roll call's order was cancelled or has disappeared; give the reminder a text")]
    OrderGone,
}

impl From<SafetyCallError> for Error {
    fn from(error: SafetyCallError) -> Self {
        InputError::SafetyCall(error).into()
    }
}

/// Half is random, and half is the caller's seal on that. So any of their devices knows an answer that overtakes its call.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct CallId([u8; 16]);

/// A roll call, at either end. Its words stay in its posts, so that they are deleted as any are.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Call {
    number: u32,
    caller: Address,
    id: CallId,
    group: PublicKey,
    called_at: WallTime,
    /// The order and its reminders, by [`place_of`].
    posts: Vec<(WallTime, MessageId)>,
    is_deleted: bool,
    /// Whether replies have been deleted, so that nobody can be called silent.
    is_partial: bool,
    /// The worker's own. A deleted call keeps them without notes or positions, since its caller's board still shows one.
    answers: Answers,
}

pub(crate) type CallKey = (Address, CallId);

impl Call {
    fn key(&self) -> CallKey {
        (self.caller, self.id)
    }
}

fn subject((caller, id): CallKey) -> Vec<u8> {
    [&caller.as_bytes()[..], &id.0].concat()
}

/// The call that a post's label names, and whether the post is a reminder.
fn named_by(label: Option<&str>) -> Option<(CallId, bool)> {
    let (id, rest) = label?.strip_prefix(LABEL)?.split_at_checked(32)?;
    Some((CallId(HEXLOWER.decode(id.as_bytes()).ok()?.try_into().ok()?), !rest.is_empty()))
}

fn named_in(record: &Record) -> Option<(CallId, bool)> {
    let Body::Chat { label, .. } = &record.body else { return None };
    named_by(label.as_deref())
}

fn key_of(record: &Record) -> Option<CallKey> {
    Some((Address(record.from), named_in(record)?.0))
}

/// Where a post stands among its call's. A reminder's label says, since the caller's clock may have been set back.
fn place_of(record: &Record) -> WallTime {
    let Body::Chat { label: Some(label), .. } = &record.body else { return record.written_at };
    let place = label.split_once('@').and_then(|(_, place)| u64::from_str_radix(place, 16).ok());
    place.map_or(record.written_at, WallTime)
}

/// What the engine, the core and the rest of this crate need of roll calls.
#[derive(Clone, Copy)]
pub struct SafetyCalls<'a>(&'a Tx<'a>);

impl Tx<'_> {
    /// The way to them.
    pub fn safety_calls(&self) -> SafetyCalls<'_> {
        SafetyCalls(self)
    }
}

impl SafetyCalls<'_> {
    /// Queues an order for a group of which the worker is an admin. Returns the call's number.
    pub fn start(self, group: &PublicKey, order: &str) -> Result<u32> {
        let id = self.sealed(self.0.random_id().0);
        self.note_start(id)?;
        self.post(group, format!("{LABEL}{}", HEXLOWER.encode(&id.0)), order)?;
        Ok(self.get((self.0.identity().address(), id))?.ok_or(InputError::NotAdmin)?.number)
    }

    /// Posts the order again, or a new `text`. Devices that have answered pass it over.
    pub fn remind(self, number: u32, text: Option<&str>) -> Result<()> {
        let call = self.own(number)?;
        let (row, order) = Some(self.describe(&call)?)
            .filter(|it| !it.is_cancelled())
            .and_then(|it| it.row.zip(it.text))
            .unzip();
        // Copied words keep their place, since another device may have replaced them.
        let place = match row.filter(|_| text.is_none()) {
            Some(row) => place_of(&self.0.listed(row)?.record).0,
            None => call.posts.last().map_or(0, |(last, _)| last.0.saturating_add(1)).max(self.0.wall().0),
        };
        let text = text.map(str::to_owned).or(order).ok_or(SafetyCallError::OrderGone)?;
        let [id, end] = [&call.id.0[..], &self.0.random_id().0[..4]].map(|bytes| HEXLOWER.encode(bytes));
        self.post(&call.group, format!("{LABEL}{id}-{end}@{place:x}"), &text)
    }

    /// Removes a call from this device, with its posts and the answers to it. An answer that waits to leave still does.
    pub fn delete(self, number: u32) -> Result<()> {
        let call = self.numbered(number)?;
        self.rows(&call)?.into_iter().try_for_each(|row| self.0.delete(row))?;
        self.forget(call)
    }

    fn post(self, group: &PublicKey, label: String, order: &str) -> Result<()> {
        let (tx, order) = (self.0, order.trim());
        if !(1..=ORDER_BYTES_MAX).contains(&order.len()) {
            return Err(SafetyCallError::BadOrder.into());
        }
        tx.check_access()?;
        tx.groups().check_administered(group)?;
        let message =
            Message { label: Some(label), urgent: true, ..Message::text([HEADING, order].concat()) };
        // Its ID is random, since a swarm can tell one that comes from a label.
        tx.queue(&Draft::new(Destination::Members(*group), message)).map(drop)
    }

    /// Hears of a message that has been queued, or received with this `number`.
    pub(crate) fn note_post(self, group: &PublicKey, record: &Record, number: Option<u64>) -> Result<()> {
        let (tx, Some(key @ (caller, _))) = (self.0, key_of(record)) else { return Ok(()) };
        let was_admin =
            || number.map_or(Ok(false), |number| tx.groups().was_demoted_after(group, &caller, number));
        if tx.group(group)?.is_none() || !tx.admins(group)?.contains(&caller) && !was_admin()? {
            return Ok(());
        }
        let (known, is_own) = (self.get(key)?, caller == tx.identity().address());
        let is_strangers = self.is_strangers(group, &caller)?;
        let is_first = known.as_ref().is_none_or(|call| call.is_deleted);
        // The worker's latest call is the one that commands mean, whatever the clock of the device that made it.
        let at = record.saved_at.filter(|_| is_own).unwrap_or(record.written_at);
        let mut call = known.map_or_else(|| self.new_call(key, *group, at), Ok)?;
        (call.group, call.called_at, call.is_deleted) = (*group, call.called_at.min(at), false);
        let post = (place_of(record), record.id);
        if !call.posts.contains(&post) {
            call.posts.insert(call.posts.partition_point(|(at, _)| *at <= post.0), post);
        }
        self.put(&call)?;
        if is_own {
            self.note_members(&call)
        } else if is_first && !is_strangers && !tx.staff().doubts(record)? {
            // A receipt shows that the worker is online, so a stranger gets none.
            self.queue_reply(&call, None)
        } else {
            Ok(())
        }
    }

    /// A group becomes a request if whoever added the worker is revoked, and its other admins are no strangers for that.
    fn is_strangers(self, group: &PublicKey, caller: &Address) -> Result<bool> {
        Ok(is_request(self.0, group)? && !self.0.is_contact(caller)?)
    }

    /// Whether a post only reminds of a call that the worker has answered.
    pub(crate) fn is_needless(self, post: &Opened) -> Result<bool> {
        let Content::Chat { message, .. } = &post.content else { return Ok(false) };
        let Some((id, true)) = named_by(message.label.as_deref()) else { return Ok(false) };
        Ok(self.get((post.from, id))?.is_some_and(|call| call.answers.in_force().is_some()))
    }

    /// Hears that a message is about to be deleted. A call goes with its last post, unless a timer has ended the order.
    pub(crate) fn note_deleting(self, row: Row, record: &Record) -> Result<()> {
        let Some(mut call) = key_of(record).map_or(Ok(None), |key| self.get(key))? else { return Ok(()) };
        let (tx, is_last) = (self.0, self.rows(&call)? == [row]);
        let ends_at = tx.timers().countdown(row, record.id)?.and_then(|(_, at)| at);
        let is_asked = ends_at.is_none_or(|at| at > tx.wall());
        let is_cancelled = record.to.is_some() && tx.line(tx.entry(row)?)?.state == LineState::Cancelled;
        // Only the post shows that a call is a signed-out device's.
        let doubt = tx.staff().doubt(&call.caller, record.id, record.saved_at.unwrap_or(record.stored_at))?;
        let is_thiefs = doubt == Some(Doubt::SignedOut)
            && call.caller != tx.identity().address()
            && call.answers.in_force().is_none();
        if !is_asked && !is_cancelled && !is_thiefs {
            return Ok(());
        }
        call.posts.iter_mut().filter(|(_, id)| *id == record.id).for_each(|(_, id)| *id = WITHDRAWN);
        let is_order = !is_cancelled && named_in(record).is_some_and(|(_, is_reminder)| !is_reminder);
        let is_unwanted = is_order || !call.is_partial && call.posts.iter().all(|(_, id)| *id == WITHDRAWN);
        if is_last && is_unwanted { self.forget(call) } else { self.put(&call) }
    }

    /// Hears that a whole conversation has been deleted.
    pub(crate) fn forget_all_in(self, group: &PublicKey) -> Result<()> {
        let mut calls =
            CALLS.all(self.0)?.into_iter().filter(|call| call.group == *group && !call.is_deleted);
        calls.try_for_each(|call| self.forget(call))
    }

    fn forget(self, call: Call) -> Result<()> {
        if call.caller == self.0.identity().address() {
            self.forget_replies(call.id)?;
        }
        self.put(&Call { posts: Vec::new(), is_deleted: true, is_partial: true, ..call })
    }

    fn new_call(self, (caller, id): CallKey, group: PublicKey, called_at: WallTime) -> Result<Call> {
        // A repair may have lost the count.
        let highest = || Ok::<_, Error>(CALLS.all(self.0)?.iter().map(|call| call.number).max().unwrap_or(0));
        let number = self.0.setting(LAST_NUMBER)?.map_or_else(highest, Ok)? + 1;
        self.0.set_setting(LAST_NUMBER, &number)?;
        self.adopt_board(id)?;
        let (posts, answers) = Default::default();
        Ok(Call {
            number,
            caller,
            id,
            group,
            called_at,
            posts,
            answers,
            is_deleted: false,
            is_partial: false,
        })
    }

    fn sealed(self, mut id: [u8; 16]) -> CallId {
        let seal = self.0.identity().derive_secret("swarmpost 5 roll call", &id[..8]);
        id[8..].copy_from_slice(&seal[..8]);
        CallId(id)
    }

    /// Those of its posts that are on this device.
    fn rows(self, call: &Call) -> Result<Vec<Row>> {
        let row = |&(_, id)| self.0.row_of(&call.group, MessageRef { author: call.caller, id }).transpose();
        call.posts.iter().filter_map(row).collect()
    }

    /// The latest first. One that was made here follows all of the worker's own that were known, whatever the clock said.
    fn all(self) -> Result<Vec<Call>> {
        let (mut all, mut placed, mut last_own) = (CALLS.all(self.0)?, BTreeMap::new(), WallTime(0));
        all.sort_by_key(|call| call.number);
        for call in all.into_iter().filter(|call| !call.is_deleted) {
            let mut place = call.called_at;
            if call.caller == self.0.identity().address() {
                last_own = last_own.max(place);
                if self.was_started_here(call.id)? {
                    place = last_own;
                }
            }
            placed.insert((place, call.number, subject(call.key())), call);
        }
        let (mut shown, mut room) = (Vec::new(), BTreeMap::new());
        for call in placed.into_values().rev() {
            let left = match room.entry((call.group, call.caller)) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) if self.is_strangers(&call.group, &call.caller)? => {
                    new.insert(STRANGERS_CALLS_MAX)
                }
                Entry::Vacant(new) => new.insert(usize::MAX),
            };
            if *left > 0 || call.answers.in_force().is_some() || call.caller == self.0.identity().address() {
                *left = left.saturating_sub(1);
                shown.push(call);
            }
        }
        Ok(shown)
    }

    fn numbered(self, number: u32) -> Result<Call> {
        Ok(self
            .all()?
            .into_iter()
            .find(|call| call.number == number)
            .ok_or(SafetyCallError::Unknown(number))?)
    }

    fn own(self, number: u32) -> Result<Call> {
        let call = self.numbered(number)?;
        if call.caller == self.0.identity().address() {
            Ok(call)
        } else {
            Err(SafetyCallError::NotYours.into())
        }
    }

    fn get(self, key: CallKey) -> Result<Option<Call>> {
        CALLS.get(self.0, &subject(key))
    }

    fn put(self, call: &Call) -> Result<()> {
        let answers = if call.is_deleted { call.answers.without_details() } else { call.answers.clone() };
        CALLS.put(self.0, &subject(call.key()), &Call { answers, ..call.clone() })
    }
}
