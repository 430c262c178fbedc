//! Settings and totals.

use rand::RngExt;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use swarmpost_base::WallTime;
use swarmpost_envelope::MailboxKeys;
use swarmpost_map::Invite;

use super::REFUSED;
use crate::{Error, Result, Tx};

pub(super) const DEVICE: &str = "device";
const INVITE: &str = "invite";
const LOW_DATA: &str = "low data";
const USAGE: &str = "usage";
const LAST_SYNC: &str = "last sync";

/// Bytes that have crossed the device's link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Upward.
    pub sent_bytes: u64,
    /// Downward.
    pub received_bytes: u64,
}

/// The state of a store, in figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// Messages in the outbox, in any state.
    pub outbox: u64,
    /// Those of them that are refused.
    pub refused: u64,
    /// Those of them whose outcome is unknown.
    pub unknown: u64,
    /// Messages that have left it as [`crate::State::Failed`].
    pub failed: u64,
    /// Parts that the swarm has yet to acknowledge.
    pub upload_parts: u64,
    /// Delivered messages that are not marked as shown.
    pub new: u64,
    /// Messages that the swarms still held for this device at the last page.
    pub waiting: u64,
    /// Attachments that are being downloaded.
    pub downloads: u64,
    /// What is left of them.
    pub download_bytes: u64,
    /// Attachments that wait for [`Tx::request_attachment`].
    pub held: u64,
    /// When the first of those expires, by the device's clock.
    pub held_expires_at: Option<WallTime>,
    /// Messages that expired before they were fetched.
    pub expired: u64,
    /// Items that could not be opened, and were passed over.
    pub unreadable: u64,
    /// When the device's own mailbox was last read to its end, by the device's clock.
    pub last_sync: Option<WallTime>,
    /// Data used, by every process.
    pub usage: Usage,
    /// See [`Tx::set_low_data`].
    pub low_data: bool,
}

impl Tx<'_> {
    /// Counts what is queued, waiting and used.
    pub fn summary(&self) -> Result<Summary> {
        let count = |sql: &str| Ok::<_, Error>(self.value::<i64>(sql, [])? as u64);
        let first_expiry: Option<i64> =
            self.value("SELECT min(expires_at) FROM downloads WHERE NOT wanted", [])?;
        let mailboxes = self.mailboxes()?;
        Ok(Summary {
            outbox: count("SELECT count(*) FROM outbox")?,
            refused: count(&format!("SELECT count(*) FROM outbox WHERE {REFUSED}"))?,
            unknown: count("SELECT count(*) FROM outbox WHERE doubted")?,
            failed: count("SELECT count(*) FROM messages WHERE phase = 3 AND outgoing")?,
            upload_parts: count("SELECT count(*) FROM uploads")?,
            new: count("SELECT count(*) FROM messages WHERE new")?,
            waiting: mailboxes.iter().fold(0, |sum, mailbox| sum.saturating_add(mailbox.waiting)),
            downloads: count("SELECT count(*) FROM downloads WHERE wanted")?,
            download_bytes: count("SELECT coalesce(sum(bytes_left), 0) FROM downloads WHERE wanted")?,
            held: count("SELECT count(*) FROM downloads WHERE NOT wanted")?,
            held_expires_at: first_expiry.map(|at| WallTime(at as u64)),
            expired: mailboxes.iter().fold(0, |sum, mailbox| sum.saturating_add(mailbox.expired)),
            unreadable: mailboxes.iter().map(|mailbox| mailbox.unreadable).sum(),
            last_sync: self.setting(LAST_SYNC)?,
            usage: self.setting(USAGE)?.unwrap_or_default(),
            low_data: self.low_data()?,
        })
    }

    /// Whether all that is left in the outbox has been turned down since [`Tx::retry_refused`].
    pub fn outbox_settled(&self) -> Result<bool> {
        self.value("SELECT NOT EXISTS (SELECT 1 FROM outbox WHERE refusal IS NULL OR NOT settled)", [])
    }

    pub fn downloads_done(&self) -> Result<bool> {
        self.value("SELECT NOT EXISTS (SELECT 1 FROM downloads WHERE wanted)", [])
    }

    /// Makes this a new device that reads its own mailbox. Its sequence numbers can then repeat none from before.
    pub fn start_afresh(&self) -> Result<()> {
        self.set_setting(DEVICE, &self.random(|random| random.random::<u32>()))?;
        self.execute("DELETE FROM sequences WHERE outgoing", [])?;
        self.start_reading(&MailboxKeys::Person(self.identity().clone()))
    }

    /// The invite in use.
    pub fn invite(&self) -> Result<Invite> {
        self.required_setting(INVITE)
    }

    /// Replaces the invite, as after the operator has revoked its pass. It must be for the same network.
    pub fn set_invite(&self, invite: &Invite) -> Result<()> {
        self.changes.borrow_mut().invite = true;
        self.set_setting(INVITE, invite)
    }

    /// See [`Tx::set_low_data`].
    pub fn low_data(&self) -> Result<bool> {
        Ok(self.setting(LOW_DATA)?.unwrap_or(false))
    }

    /// In low-data mode, attachments are fetched only on request. The change covers those now waiting too.
    pub fn set_low_data(&self, low_data: bool) -> Result<()> {
        if low_data != self.low_data()? {
            self.execute("UPDATE downloads SET wanted = ?", [!low_data])?;
            self.changes.borrow_mut().downloads = true;
        }
        self.set_setting(LOW_DATA, &low_data)
    }

    pub fn add_usage(&self, more: Usage) -> Result<()> {
        let mut usage: Usage = self.setting(USAGE)?.unwrap_or_default();
        usage.sent_bytes += more.sent_bytes;
        usage.received_bytes += more.received_bytes;
        self.set_setting(USAGE, &usage)
    }

    pub(super) fn note_sync(&self) -> Result<()> {
        self.set_setting(LAST_SYNC, &self.wall)
    }

    pub fn setting<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let sealed = self.column("SELECT sealed FROM settings WHERE name = ?", [name])?.pop();
        sealed.map(|sealed| self.unseal(sealed)).transpose()
    }

    pub(super) fn required_setting<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        self.setting(name)?.ok_or_else(|| Error::Damaged(format!("the {name} is missing")))
    }

    pub fn set_setting<T: Serialize + ?Sized>(&self, name: &str, value: &T) -> Result<()> {
        self.execute("INSERT OR REPLACE INTO settings VALUES (?, ?)", (name, self.seal(value))).map(drop)
    }
}
