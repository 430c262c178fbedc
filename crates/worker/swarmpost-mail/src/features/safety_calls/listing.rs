//! Roll calls as the command line and the chat page show them. The field names are their JSON.

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use swarmpost_base::{MessageId, WallTime};

use super::replies::Given;
use super::{Answer, CALLS, Call, HEADING, SafetyCalls};
use crate::social::{Line, LineState};
use crate::{Result, Row};

/// A roll call that the worker has made or received.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SafetyCall {
    /// Its number on this device.
    pub number: u32,
    /// Its group's, as in [`crate::social::Conversation::key`].
    pub key: String,
    /// Its group's name.
    pub group: Option<String>,
    /// The caller's address.
    pub from: String,
    /// Their name, unless they have none here or the order is in doubt.
    pub from_name: Option<String>,
    /// Whether the worker is the caller.
    pub yours: bool,
    /// By the caller's clock, or on their other devices by the swarm's.
    pub called_at: WallTime,
    /// Its latest post, unless that has disappeared.
    pub row: Option<Row>,
    /// That post's order, as the caller wrote it: escape it before showing it.
    pub text: Option<String>,
    /// How far that post has come.
    pub state: Option<LineState>,
    /// Whether it waits for the worker's answer. A stranger's never does, nor one that does not bear its sender's name.
    pub open: bool,
    /// The worker's, from any of their devices.
    pub answer: Option<OwnAnswer>,
    /// For the caller: how many have asked for help.
    pub in_need: u32,
}

impl SafetyCall {
    /// Whether the worker has cancelled all its posts.
    pub fn is_cancelled(&self) -> bool {
        self.state == Some(LineState::Cancelled)
    }
}

/// What the worker has answered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwnAnswer {
    /// The answer.
    #[serde(flatten)]
    pub said: Answer,
    /// By the clock of the device that gave it.
    pub answered_at: WallTime,
    /// How far it has come.
    pub state: AnswerState,
    /// When it leaves, if it is waiting.
    pub leaves_at: Option<WallTime>,
    /// Why it was refused.
    pub reason: Option<String>,
}

/// See [`OwnAnswer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AnswerState {
    /// It waits for its random time.
    Waiting,
    /// It goes as soon as it can, and is not known to be saved.
    Queued,
    /// Its last try was turned down. It is tried again.
    Refused,
    /// The caller's swarm has it.
    Saved,
    /// It has spread to a caller who is revoked, and goes only if they are reinstated.
    Withheld,
}

impl SafetyCalls<'_> {
    /// The latest first.
    pub fn list(self) -> Result<Vec<SafetyCall>> {
        self.all()?.iter().map(|call| self.describe(call)).collect()
    }

    /// One of them.
    pub fn show(self, number: u32) -> Result<SafetyCall> {
        self.describe(&self.numbered(number)?)
    }

    /// The IDs of the answers to deleted calls, and how far they have come, unless they are saved or their callers revoked.
    pub fn hidden_answers(self) -> Result<Vec<(MessageId, AnswerState)>> {
        let mut states = Vec::new();
        for call in CALLS.all(self.0)?.iter().filter(|call| call.is_deleted) {
            if let Some(unsent) = self.unsent(call)?
                && !self.0.staff().has_revoked(&call.caller)?
            {
                states.extend(self.describe(call)?.answer.map(|answer| (unsent.id, answer.state)));
            }
        }
        Ok(states)
    }

    /// The last that was not cancelled, or else the first.
    fn post_in_force(self, call: &Call) -> Result<Option<Line>> {
        let mut found = None;
        for row in self.rows(call)?.into_iter().rev() {
            if found.insert(self.0.line(self.0.entry(row)?)?).state != LineState::Cancelled {
                break;
            }
        }
        Ok(found)
    }

    pub(super) fn describe(self, call: &Call) -> Result<SafetyCall> {
        let (tx, yours) = (self.0, call.caller == self.0.identity().address());
        let line = self.post_in_force(call)?;
        let is_doubted = match &line {
            Some(line) => line.doubt.is_some(),
            None => tx.staff().has_revoked(&call.caller)?,
        };
        // A deleted call keeps its answers in another form than that in which they leave.
        let is_told =
            |given: Option<&Given>| given == call.answers.in_force() || call.is_deleted && given.is_some();
        let unsent = self.unsent(call)?.filter(|unsent| is_told(unsent.reply.given.as_ref()));
        let leaves_at = unsent.as_ref().and_then(|unsent| unsent.waits_until(tx.wall()));
        let is_withheld = unsent.as_ref().map_or(Ok(false), |unsent| self.is_withheld(unsent))?;
        let is_ended = is_withheld && !self.is_in_need()?;
        let answer = call.answers.in_force().map(|given| OwnAnswer {
            said: if is_ended { Answer::default() } else { given.answer() },
            answered_at: given.at,
            state: match &unsent {
                None => AnswerState::Saved,
                Some(_) if is_withheld => AnswerState::Withheld,
                Some(unsent) if unsent.refusal.is_some() => AnswerState::Refused,
                Some(_) if leaves_at.is_some() => AnswerState::Waiting,
                Some(_) => AnswerState::Queued,
            },
            leaves_at,
            reason: unsent.and_then(|unsent| unsent.refusal).map(|refusal| refusal.to_string()),
        });
        Ok(SafetyCall {
            number: call.number,
            key: HEXLOWER.encode(&call.group.0),
            group: tx.about(&call.group)?.and_then(|about| about.name),
            from: tx.address_text(&call.caller)?,
            from_name: tx.name_of(&call.caller)?.filter(|_| !is_doubted),
            yours,
            called_at: call.called_at,
            row: line.as_ref().map(|line| line.row),
            state: line.as_ref().map(|line| line.state),
            text: line.map(|line| line.text.strip_prefix(HEADING).unwrap_or(&line.text).to_owned()),
            open: !yours
                && answer.is_none()
                && !is_doubted
                && !self.is_strangers(&call.group, &call.caller)?,
            answer,
            in_need: if yours { self.count_in_need(call)? } else { 0 },
        })
    }
}
