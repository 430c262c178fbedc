//! The worker's other devices, and backups.
//!
//! Bytes and places are in Base64 here, so that they are as cheap through JSON as through any other caller.

use data_encoding::BASE64;
use qrcode::{QrCode, render::svg};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use swarmpost_base::codec;
use swarmpost_envelope::Account;
use swarmpost_mail::social::{BACKUP_WINDOW_BYTES, DeviceError, InputError, OtherDevice, Restoring, Tally};
use swarmpost_mail::{Error, Result, Tx};

use crate::request::{commands, queries};

/// What [`BackUp`] gives.
#[derive(Clone, Serialize, Deserialize)]
pub struct BackupStep {
    /// The file's next bytes.
    pub data: String,
    /// For the next call, unless the file is whole.
    pub place: Option<String>,
    /// What it holds so far.
    pub tally: Tally,
}

/// What [`TakeBackup`] gives.
#[derive(Clone, Serialize, Deserialize)]
pub struct RestoreStep {
    /// For the next call, unless there is no more to read.
    pub place: Option<String>,
    /// Where in the file that call's data begins.
    pub offset: u64,
    /// What has been added so far.
    pub tally: Tally,
    /// Whether some of the file is damaged or missing.
    pub damaged: bool,
}

queries!(
    /// The other devices that are signed in and in use.
    fn ListDevices(tx: &Tx) -> Result<Vec<OtherDevice>> {
        tx.devices().others()
    }

    /// Whether a [`LinkDevice`] has yet to be answered or given up.
    fn IsLinking(tx: &Tx) -> Result<bool> {
        Ok(tx.devices().is_linking()? || tx.groups().has_unsent_grant()?)
    }

    /// For a core that only waits to be linked, under an identity for that one use: its code, as text and as SVG.
    fn GetLinkCode(tx: &Tx) -> Result<(String, String)> {
        let code = tx.devices().code()?;
        let picture = QrCode::new(&code).expect("a code fits a QR code").render::<svg::Color>().build();
        Ok((code, picture))
    }

    /// The answer to that code, once it has come, for [`crate::Founding::Link`].
    fn GetGrant(tx: &Tx) -> Result<Option<String>> {
        Ok(tx.devices().grant()?.map(|grant| to_text(&grant)))
    }

    /// Whether the file that starts with `data` is known to be a backup of this identity's.
    fn IsOwnBackup(tx: &Tx, data: String) -> Result<bool> {
        Ok(BASE64.decode(data.as_bytes()).is_ok_and(|start| tx.devices().is_own_backup(&start)))
    }

    /// The next part of a backup. The first call has no `place`.
    fn BackUp(tx: &Tx, place: Option<String>) -> Result<BackupStep> {
        let (bytes, place) = tx.devices().back_up(place.as_deref().map(from_text).transpose()?)?;
        let (data, tally) = (BASE64.encode(&bytes), place.tally);
        Ok(BackupStep { data, place: (!place.is_done()).then(|| to_text(&place)), tally })
    }
);

commands!(
    /// Makes the device that shows `code` one of the worker's.
    fn LinkDevice(tx: &Tx, code: String) -> Result<()> {
        tx.devices().link(&code)
    }

    /// Gives that up. Answers with `false` if the keys have gone, or still may.
    fn CancelLink(tx: &Tx, code: String) -> Result<bool> {
        tx.devices().cancel_link(&code)
    }

    /// Counts all of a conversation as read, urgent mail too, here and on the other devices.
    fn MarkAllRead(tx: &Tx, conversation: swarmpost_base::PublicKey) -> Result<()> {
        tx.history(&conversation, None, 1)?.pop().map_or(Ok(()), |last| tx.mark_read(&conversation, last.row))
    }

    /// Adds the next part of a backup, from 1 MiB of `data`. The first call has no `place`, and needs the `phrase`
    /// unless this device holds it.
    fn TakeBackup(
        tx: &Tx,
        place: Option<String>,
        data: String,
        phrase: Option<String>,
    ) -> Result<RestoreStep> {
        let window = BASE64.decode(data.as_bytes()).ok().filter(|bytes| bytes.len() <= BACKUP_WINDOW_BYTES);
        let window =
            window.ok_or_else(|| Error::BadCall("its data is not 1 MiB or less, in Base64".into()))?;
        let typed = phrase.map(|text| Account::from_phrase(&text)).transpose();
        let typed = typed.map_err(|error| InputError::Unreadable(error.to_string()))?;
        let is_first = place.is_none();
        let place: Restoring = match (place, typed.as_ref().or(tx.identity().account())) {
            (Some(place), _) => from_text(&place)?,
            (None, None) => return Err(DeviceError::BackupNeedsPhrase.into()),
            (None, Some(phrase)) if phrase.device_keys().address() != tx.identity().address() => {
                return Err(InputError::from(swarmpost_mail::social::StaffError::ForeignPhrase).into());
            }
            (None, Some(phrase)) => Restoring::begin(phrase, &window)?.0,
        };
        let start = if is_first { place.offset as usize } else { 0 };
        let next = tx.devices().restore(place, &window[start..])?;
        let place = (!next.is_done).then(|| to_text(&next));
        Ok(RestoreStep { place, offset: next.offset, tally: next.tally, damaged: next.is_damaged })
    }
);

fn to_text(value: &impl Serialize) -> String {
    BASE64.encode(&codec::encode(value))
}

pub(crate) fn from_text<T: DeserializeOwned>(text: &str) -> Result<T> {
    let value = BASE64.decode(text.as_bytes()).ok().and_then(|bytes| codec::decode(&bytes).ok());
    value.ok_or_else(|| Error::BadCall("that is not what an earlier answer gave".into()))
}
