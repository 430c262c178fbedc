//! What the chat page needs beyond the other requests, in whichever shell it runs.

use std::collections::BTreeMap;

use qrcode::{QrCode, render::svg};
use serde::{Deserialize, Serialize};
use swarmpost_base::{Now, PublicKey};
use swarmpost_envelope::{Address, Message};
use swarmpost_mail::social::{Conversation, Need, Progress, SafetyCall, Unqueued};
use swarmpost_mail::{Error, Result, Setting, Tx};
use swarmpost_wire::link::Obstacle;

use super::{ChangeGroup, MovePosts};
use crate::request::{commands, controls, queries};
use crate::{Call, Core, decode};

const NOTES: Setting<BTreeMap<String, String>> = Setting::new("page notes");
const NOTES_BYTES_MAX: usize = 1 << 20;
const CROWDED: &str =
    "Strangers’ messages wait in the network until you make room on the disk, or read their earlier ones";

/// All that the page shows outside a conversation. The field names are its JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overview {
    /// The worker's own.
    pub address: String,
    /// Whether there is a link.
    pub online: bool,
    /// See [`super::GetWaitInLine`].
    pub in_line_seconds: Option<u64>,
    /// What keeps mail from moving, besides the link.
    pub obstacle: Option<String>,
    /// Whether that is the invite.
    pub needs_invite: bool,
    /// Whether it is that the network needs a newer program.
    pub needs_update: bool,
    /// Where the device stands with its mailbox and its organisation.
    pub standing: super::Standing,
    /// What is queued, waiting and used.
    pub progress: Progress,
    /// The latest first.
    pub conversations: Vec<Conversation>,
    /// In the order written.
    pub unqueued: Vec<Addressed>,
    /// The latest first.
    pub roll_calls: Vec<SafetyCall>,
    /// See [`super::ListNeeds`].
    pub needs: Vec<Need>,
    /// See [`super::GetCourier`].
    pub courier: Option<super::Delay>,
}

/// A message that has yet to be queued.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Addressed {
    /// Its conversation's.
    pub key: String,
    /// For a person who is not on the list of conversations.
    pub address: String,
    /// The message.
    #[serde(flatten)]
    pub message: Unqueued,
}

controls!(
    /// One consistent view of the store and the link.
    fn GetOverview((core, now): (&mut Core, Now)) -> Result<Overview> {
        let (online, health) = (core.engine.link().is_some(), core.engine.check_health().err());
        let older = core
            .engine
            .obstacle()
            .filter(|&it| !online && *it == Obstacle::OlderGuard)
            .map(Obstacle::to_string);
        let in_line_seconds = super::link::wait_in_line(core, now);
        core.read(now.wall, |tx| {
            let addressed = |message: Unqueued| {
                let key = data_encoding::HEXLOWER.encode(&message.conversation.0);
                Ok(Addressed { key, address: tx.address_text(&Address(message.conversation))?, message })
            };
            let crowded = (tx.crowded_out()? > 0).then(|| CROWDED.to_owned());
            Ok(Overview {
                address: tx.own_address_text()?,
                online,
                in_line_seconds,
                needs_invite: matches!(health, Some(Error::BadPass)),
                needs_update: matches!(health, Some(Error::Outdated)),
                obstacle: (health.map(|error| error.to_string()).or(older))
                    .map(|why| format!("Mail has stopped: {why}"))
                    .or(crowded),
                standing: super::Standing::of(tx)?,
                progress: tx.progress()?,
                conversations: tx.conversations()?,
                roll_calls: tx.safety_calls().list()?,
                needs: tx.needs()?,
                courier: tx.courier().delay()?,
                unqueued: tx.unqueued()?.into_iter().map(addressed).collect::<Result<_>>()?,
            })
        })
    }
);

queries!(
    /// The worker's address as a QR code, in SVG.
    fn AddressCode(tx: &Tx) -> Result<String> {
        let code = QrCode::new(tx.own_address_text()?.to_uppercase()).expect("an address fits a QR code");
        Ok(code.render::<svg::Color>().build())
    }

    /// See [`SetPageNote`].
    fn GetPageNotes(tx: &Tx) -> Result<BTreeMap<String, String>> {
        Ok(tx.setting(NOTES)?.unwrap_or_default())
    }

    /// The file that is attached to a conversation's draft. [`super::GetUnqueued`] has its bytes.
    fn FindDraftFile(tx: &Tx, conversation: PublicKey) -> Result<Option<Unqueued>> {
        tx.draft_file(&conversation)
    }

    /// A message's preview, which is a small JPEG.
    fn GetPreview(tx: &Tx, row: swarmpost_mail::Row) -> Result<Vec<u8>> {
        Ok(tx.entry(row)?.preview.ok_or(Error::NoMessage)?.into())
    }

    /// A picture's sketch, which the caller unpacks. It fails with [`Error::Incomplete`] if none has come.
    fn GetSketch(tx: &Tx, row: swarmpost_mail::Row) -> Result<Vec<u8>> {
        Ok(tx.sketch(row)?.ok_or(Error::Incomplete)?.into())
    }

    /// Whether what the worker wrote before a call must be prepared and queued first.
    fn FollowsUnqueued(tx: &Tx, call: Call) -> Result<bool> {
        match call.name.as_str() {
            ChangeGroup::NAME => decode::<ChangeGroup>(&call.with)?.change.ends_own_posting(tx),
            name => Ok(name == MovePosts::NAME),
        }
    }
);

commands!(
    /// Keeps the file of `message` with a conversation's draft. A message without a file removes the one that is there.
    fn KeepDraftFile(tx: &Tx, conversation: PublicKey, message: Message) -> Result<()> {
        tx.keep_draft_file(&conversation, &message)
    }

    /// Keeps a draft, or something else that the page is to remember. An empty `text` forgets it.
    fn SetPageNote(tx: &Tx, name: String, text: String) -> Result<()> {
        let mut notes = tx.setting(NOTES)?.unwrap_or_default();
        notes.insert(name, text);
        notes.retain(|_, text| !text.is_empty());
        if notes.iter().map(|(name, text)| name.len() + text.len()).sum::<usize>() > NOTES_BYTES_MAX {
            return Err(Error::BadCall("the page's notes are too long".into()));
        }
        tx.set_setting(NOTES, &notes)
    }
);

/// Forgets a draft as it is sent, so that it cannot come back to the box and go twice. Another tab's text stays.
pub(super) fn end_draft(tx: &Tx, conversation: &PublicKey, text: &str) -> Result<()> {
    let (mut notes, key) =
        (tx.setting(NOTES)?.unwrap_or_default(), data_encoding::HEXLOWER.encode(&conversation.0));
    if notes.get(&key).map_or("", String::as_str) != text {
        return Ok(());
    }
    notes.retain(|name, _| !name.starts_with(&key));
    tx.set_setting(NOTES, &notes).and_then(|()| tx.keep_draft_file(conversation, &Message::default()))
}
