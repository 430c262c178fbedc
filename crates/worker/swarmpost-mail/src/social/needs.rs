//! All that waits for the worker, in one list. The field names are its JSON.

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use swarmpost_base::PublicKey;
use swarmpost_envelope::Address;

use super::{AnswerState, Room, SafetyCall};
use crate::{Result, Row, Tx};

/// In one conversation. Each has to be opened.
const URGENT_MAX: usize = 100;
const TEXT_CHARACTERS: usize = 100;
/// Of each kind of mail. An outage can refuse mail for thousands.
const CONVERSATIONS_MAX: usize = 50;

/// Something that waits for the worker. Escape its texts before showing them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Need {
    /// What it is.
    pub kind: NeedKind,
    /// Its conversation's, as in [`super::Conversation::key`].
    pub key: String,
    /// That conversation's name, or else the person's address.
    pub name: String,
    /// How many messages it stands for, or how many people need help. Urgent ones are counted up to 100.
    pub count: u32,
    /// The first of those messages, or a roll call's order.
    pub row: Option<Row>,
    /// The start of its text, or else its file's name.
    pub text: String,
    /// See [`SafetyCall::number`].
    pub roll_call: Option<u32>,
}

/// In the order of the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NeedKind {
    /// People have asked for help in the worker's roll call.
    Help,
    /// The worker's own mailbox takes only short messages, or none.
    MailboxFull,
    /// A roll call waits for the worker's answer.
    RollCall,
    /// The worker's answer to one has been refused.
    RefusedAnswer,
    /// A conversation has urgent mail that is unread.
    Urgent,
    /// The worker's messages to it have been refused.
    Refused,
}

impl Need {
    fn of_call(call: &SafetyCall) -> Option<Self> {
        let kind = match &call.answer {
            _ if call.in_need > 0 => NeedKind::Help,
            _ if call.open => NeedKind::RollCall,
            Some(answer) if answer.state == AnswerState::Refused => NeedKind::RefusedAnswer,
            _ => return None,
        };
        Some(Self {
            kind,
            key: call.key.clone(),
            name: call.group.clone().unwrap_or_default(),
            count: call.in_need.max(1),
            row: call.row,
            text: start_of(call.text.as_deref().unwrap_or("")),
            roll_call: Some(call.number),
        })
    }
}

fn start_of(text: &str) -> String {
    text.chars()
        .take(TEXT_CHARACTERS)
        .map(|letter| if letter.is_whitespace() { ' ' } else { letter })
        .collect()
}

impl Tx<'_> {
    /// The most pressing first.
    pub fn needs(&self) -> Result<Vec<Need>> {
        let mut all = Vec::from_iter(self.safety_calls().list()?.iter().filter_map(Need::of_call));
        if self.room()? >= Room::OnlyShort {
            let me = self.identity().address();
            let (key, name, text) = (HEXLOWER.encode(&me.0.0), self.address_text(&me)?, String::new());
            all.push(Need {
                kind: NeedKind::MailboxFull,
                key,
                name,
                count: 1,
                row: None,
                text,
                roll_call: None,
            });
        }
        all.sort_by_key(|need| need.kind);
        let full = all.len() + CONVERSATIONS_MAX;
        for key in self.db.messages().with_unread_urgent()? {
            let mut rows = self.each_unread_urgent(&key)?.take(URGENT_MAX).collect::<Result<Vec<_>>>()?;
            rows.retain(|row| all.iter().all(|need| need.row != Some(*row)));
            all.extend(
                rows.first()
                    .map(|row| self.need(NeedKind::Urgent, key, *row, rows.len() as u32))
                    .transpose()?,
            );
            if all.len() == full {
                break;
            }
        }
        for (key, row, count) in self.db.outbox().refused_by_conversation(CONVERSATIONS_MAX as u32)? {
            all.push(self.need(NeedKind::Refused, key, row, count)?);
        }
        Ok(all)
    }

    fn need(&self, kind: NeedKind, key: PublicKey, row: Row, count: u32) -> Result<Need> {
        // A damaged message must not hide the rest of the list.
        let message = match self.intact(row)? {
            Some(record) if !self.is_revised(&key, &record)? => self.entry(row)?.message,
            _ => Default::default(),
        };
        let text = start_of(&message.file_name.filter(|_| message.text.is_empty()).unwrap_or(message.text));
        let name = self.name_of(&Address(key))?.map_or_else(|| self.address_text(&Address(key)), Ok)?;
        Ok(Need { kind, key: HEXLOWER.encode(&key.0), name, count, row: Some(row), text, roll_call: None })
    }
}
