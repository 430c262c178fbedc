//! Roll calls as the command line and the chat page show them. The field names are their JSON.

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use swarmpost_base::WallTime;
use swarmpost_wire::mail::{Refusal, Tag};

use super::replies::Given;
use super::versions::Order;
use super::{Answer, CALLS, Call, SafetyCalls, Version, words_of};
use crate::social::{File, Line, LineState};
use crate::{Result, Row};

/// A roll call that the worker has made or received.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SafetyCall {
    /// Its number on this device.
    pub number: u32,
    /// Its group's, as in [`crate::social::Conversation::key`].
    pub key: String,
    /// Its group's name. A call that this device knows only from a call for help has none.
    pub group: Option<String>,
    /// The caller's address.
    pub from: String,
    /// Their name, unless they have none here or the order is in doubt.
    pub from_name: Option<String>,
    /// Whether the worker is the caller.
    pub yours: bool,
    /// By the caller's clock. On their other devices it is no later than the swarm's.
    pub called_at: WallTime,
    /// It names the words in force, for [`SafetyCalls::answer_version`].
    pub version: String,
    /// When those replaced earlier ones, by the caller's clock.
    pub corrected_at: Option<WallTime>,
    /// Whether the caller has closed it.
    pub closed: bool,
    /// The number of another call in its group, in which its caller has since given an order.
    pub replaced_by: Option<u32>,
    /// Whether the worker is out of its group, so that its order no longer stands for them.
    pub ended: bool,
    /// The latest post of the version in force, unless that has disappeared.
    pub row: Option<Row>,
    /// That post's order, as the caller wrote it: escape it before showing it.
    pub text: Option<String>,
    /// That post's voice note, if the order is spoken. Its text may then be empty.
    pub file: Option<File>,
    /// How far that post has come.
    pub state: Option<LineState>,
    /// Whether it waits for the worker's answer to the words in force. A stranger's never does, nor one that does not bear
    /// its sender's name, or is closed, replaced or ended.
    pub open: bool,
    /// The worker's, from any of their devices.
    pub answer: Option<OwnAnswer>,
    /// For the caller: how many have asked for help.
    pub in_need: u32,
    /// For the caller: when this device last had every answer that was saved.
    pub as_of: Option<WallTime>,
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
    /// Whether the order has been corrected since.
    pub outdated: bool,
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
        let stored = CALLS.all(self.0)?;
        self.all()?.iter().map(|call| self.describe_among(call, &stored)).collect()
    }

    /// One of them.
    pub fn show(self, number: u32) -> Result<SafetyCall> {
        self.describe(&self.numbered(number)?)
    }

    /// How far each answer has come whose caller's board is wrong without it, those to deleted calls too. They are the
    /// worker's calls for help if `needs_help`, and otherwise the ends of those. A revoked caller's do not count.
    pub fn unsaved_answers(self, needs_help: bool) -> Result<Vec<AnswerState>> {
        let is_change = |it: &Given| it.turn_and_name().is_some_and(|(turn, _)| turn > 1);
        let mut states = Vec::new();
        for call in &CALLS.all(self.0)? {
            if let Some(unsent) = self.unsent(call)?
                && unsent
                    .reply
                    .word
                    .given()
                    .is_some_and(|it| it.needs_help == needs_help && (needs_help || is_change(it)))
                && unsent.refusal != Some(Refusal::Revoked)
                && !self.0.staff().has_revoked(&call.caller)?
            {
                states.extend(self.describe(call)?.answer.map(|answer| answer.state));
            }
        }
        states.retain(|state| *state != AnswerState::Withheld);
        Ok(states)
    }

    /// Whether it is somebody else's, who is neither a stranger nor in doubt.
    pub(super) fn is_heeded(self, call: &Call) -> Result<bool> {
        Ok(call.caller != self.0.identity().address()
            && !self.is_doubted(call, self.line_of(&self.order(call)?)?.as_ref())?
            && !self.is_strangers(&call.group, &call.caller)?)
    }

    fn is_doubted(self, call: &Call, line: Option<&Line>) -> Result<bool> {
        line.map_or_else(|| self.0.staff().has_revoked(&call.caller), |line| Ok(line.doubt.is_some()))
    }

    /// A read vouches for when it was asked, or for when its last item was saved, and not for when it came: the device
    /// may have slept in between.
    fn answers_as_of(self) -> Result<Option<WallTime>> {
        let (tx, own) = (self.0, self.0.identity().mailbox());
        let (came_at, Some(asked_at)) = (tx.last_sync()?, tx.incoming().complete_to(&own)?) else {
            return tx.last_sync();
        };
        let last = tx.db.mailboxes().find(&own)?.and_then(|own| Tag(own.cursor.tag).credible_date(tx.wall()));
        Ok(came_at.min(last.max(Some(asked_at))))
    }

    fn line_of(self, order: &Order) -> Result<Option<Line>> {
        order.post().map(|post| self.0.line(post.clone())).transpose()
    }

    pub(super) fn describe(self, call: &Call) -> Result<SafetyCall> {
        self.describe_among(call, &CALLS.all(self.0)?)
    }

    fn describe_among(self, call: &Call, all: &[Call]) -> Result<SafetyCall> {
        let (tx, yours, order) = (self.0, call.caller == self.0.identity().address(), self.order(call)?);
        let (line, closed) = (self.line_of(&order)?, order.is_closed());
        let (is_doubted, replaced_by) =
            (self.is_doubted(call, line.as_ref())?, self.replacement(call, &order, all)?);
        let ended = self.has_ended(call)?;
        let is_answered = order.is_seen_in(call.answers.versions());
        let since = order.asking().next_back().map(|it| it.since);
        // A deleted call keeps its answers in another form than that in which they leave.
        let is_told =
            |given: Option<&Given>| given == call.answers.in_force() || call.is_deleted && given.is_some();
        let unsent = self.unsent(call)?.filter(|unsent| is_told(unsent.reply.word.given()));
        let leaves_at = unsent.as_ref().and_then(|unsent| unsent.waits_until(tx.wall()));
        let is_withheld = unsent.as_ref().map_or(Ok(false), |unsent| self.is_withheld(unsent))?;
        let is_ended = is_withheld && !self.is_in_need()?;
        let answer = call.answers.in_force().map(|given| OwnAnswer {
            said: if is_ended { Answer::default() } else { given.answer() },
            answered_at: given.at,
            outdated: !is_answered,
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
            version: format!("{:x}", order.to_name().0),
            corrected_at: since.filter(|since| *since != Version::FIRST).map(Version::time),
            closed,
            replaced_by,
            ended,
            row: line.as_ref().map(|line| line.row),
            state: line.as_ref().map(|line| line.state),
            file: line.as_ref().and_then(|line| line.file.clone()),
            text: line.map(|line| words_of(&line.text).to_owned()),
            open: !is_answered && !closed && replaced_by.is_none() && !ended && self.is_heeded(call)?,
            as_of: if yours { self.answers_as_of()? } else { None },
            answer,
            in_need: if yours { self.count_in_need(call)? } else { 0 },
        })
    }
}
