//! Settings and totals.

use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use swarmpost_base::WallTime;
use swarmpost_map::Invite;
use swarmpost_store::{Mailbox, Setting};
use swarmpost_wire::link::Interference;
use swarmpost_wire::mail::Room;

use crate::letters::sent::echoes_of;
use crate::{Error, Result, Tx};

const DEVICE: Setting<u32> = Setting::new("device");
const INVITE: Setting<Invite> = Setting::new("invite");
const USAGE: Setting<Usage> = Setting::new("usage");
const ROOM: Setting<Room> = Setting::new("room in the mailbox");
const LAST_SYNC: Setting<WallTime> = Setting::new("last sync");
const TCP_ONLY: Setting<bool> = Setting::new("tcp only");
const INTERFERENCE: Setting<(WallTime, Interference)> = Setting::new("interference");
/// What a network did longer ago says little of the one that the device is on.
const INTERFERENCE_KEPT: Duration = Duration::from_hours(24);

/// Bytes that have crossed the device's link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Upward.
    pub sent_bytes: u64,
    /// Downward.
    pub received_bytes: u64,
}

/// The state of a store, in figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
    /// Messages that expired before they were fetched, other than this device's own posts and notices.
    pub expired: u64,
    /// Messages that another device dropped before this one fetched them.
    pub dropped: u64,
    /// How often a swarm has been found to have given up mail, or gone back to an earlier state.
    pub losses: u64,
    /// Messages from a later release, which are kept until this one is upgraded.
    pub unopened: u64,
    /// More of them, past [`crate::UNOPENED_HEADS_MAX`], which are left in the swarm.
    pub left_in_swarm: u64,
    /// What received files take of the [`crate::DiskBudget`].
    pub file_bytes: u64,
    /// Items that were not mail, and were passed over.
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
        let (outbox, files, mailboxes) = (self.db.outbox(), self.db.files(), self.db.mailboxes().reading()?);
        let sum = |count: fn(&Mailbox) -> u64| mailboxes.iter().map(count).fold(0, u64::saturating_add);
        let [refused, unknown, upload_parts] = outbox.counts()?;
        let ((downloads, download_bytes), (held, held_expires_at)) =
            (files.wanted_totals()?, self.held_totals()?);
        let mut expired = sum(|mailbox| mailbox.expired);
        for mailbox in mailboxes.iter().filter(|mailbox| mailbox.expired > 0) {
            expired = expired.saturating_sub(self.db.sent().expired_count(&echoes_of(mailbox))?);
        }
        Ok(Summary {
            outbox: outbox.count()?,
            refused,
            unknown,
            failed: self.db.messages().failed_count()?,
            upload_parts,
            new: self.db.messages().unshown_count()?,
            waiting: mailboxes
                .iter()
                .try_fold(0, |all, it| self.unseen(it).map(|more| more.saturating_add(all)))?,
            downloads,
            download_bytes,
            held,
            held_expires_at,
            expired,
            dropped: sum(|mailbox| mailbox.dropped),
            losses: sum(|mailbox| mailbox.losses),
            unopened: self.db.mailboxes().kept_count()?,
            left_in_swarm: sum(|mailbox| mailbox.left.map_or(0, |left| left.count)),
            file_bytes: files.budget_used()?.0,
            unreadable: sum(|mailbox| mailbox.unreadable),
            last_sync: self.setting(LAST_SYNC)?,
            usage: self.setting(USAGE)?.unwrap_or_default(),
            low_data: self.low_data()?,
        })
    }

    /// Makes this a new device that reads its own mailbox. Its sequence numbers can then repeat none from before.
    pub(crate) fn start_afresh(&self) -> Result<()> {
        self.set_setting(DEVICE, &self.random(|random| random.random::<u32>()))?;
        self.db.seen().restart_sequences()?;
        self.start_reading(self.identity())
    }

    pub(crate) fn device(&self) -> Result<u32> {
        self.required_setting(DEVICE)
    }

    /// The invite in use.
    pub fn invite(&self) -> Result<Invite> {
        self.required_setting(INVITE)
    }

    /// Replaces the invite, as after the operator has revoked its pass. It must be for the same network.
    pub fn set_invite(&self, invite: &Invite) -> Result<()> {
        self.changes.borrow_mut().invite = true;
        if invite.network.is_none() && self.invite().is_err() {
            self.keep_known_addresses_plain()?;
        }
        self.set_setting(INVITE, invite)
    }

    /// Counts data that has crossed the link.
    pub fn add_usage(&self, more: Usage) -> Result<()> {
        let mut usage: Usage = self.setting(USAGE)?.unwrap_or_default();
        usage.sent_bytes += more.sent_bytes;
        usage.received_bytes += more.received_bytes;
        self.set_setting(USAGE, &usage)
    }

    /// Whether the worker has chosen to send no UDP.
    pub fn tcp_only(&self) -> Result<bool> {
        Ok(self.setting(TCP_ONLY)?.unwrap_or(false))
    }

    /// Makes that choice, or takes it back.
    pub fn set_tcp_only(&self, is_tcp_only: bool) -> Result<()> {
        self.set_setting(TCP_ONLY, &is_tcp_only)
    }

    /// What the network has been seen to do to this device's links within a day, and when it last was.
    pub fn interference(&self) -> Result<Option<(WallTime, Interference)>> {
        Ok(self.setting(INTERFERENCE)?.filter(|(at, _)| self.wall() < *at + INTERFERENCE_KEPT))
    }

    /// Adds to that.
    pub fn note_interference(&self, seen: Interference) -> Result<()> {
        let before = self.interference()?.map(|(_, before)| before).unwrap_or_default();
        self.set_setting(INTERFERENCE, &(self.wall(), seen.or(before)))
    }

    pub(crate) fn note_sync(&self) -> Result<()> {
        let is_first = !self.has_synced()?;
        self.set_setting(LAST_SYNC, &self.wall())?;
        if is_first { self.groups().start_moved() } else { Ok(()) }
    }

    /// What more the worker's own mailbox took when it was last read to its end.
    pub fn room(&self) -> Result<Room> {
        Ok(self.setting(ROOM)?.unwrap_or_default())
    }

    pub(crate) fn note_room(&self, room: Room) -> Result<()> {
        if room == self.room()? { Ok(()) } else { self.set_setting(ROOM, &room) }
    }

    pub(crate) fn set_last_sync(&self, at: WallTime) -> Result<()> {
        self.set_setting(LAST_SYNC, &at)
    }

    pub(crate) fn last_sync(&self) -> Result<Option<WallTime>> {
        self.setting(LAST_SYNC)
    }

    /// Whether this device has ever read the worker's own mailbox to its end.
    pub(crate) fn has_synced(&self) -> Result<bool> {
        Ok(self.setting(LAST_SYNC)?.is_some())
    }

    /// A value that the engine keeps between runs.
    pub fn setting<T: DeserializeOwned>(&self, name: Setting<T>) -> Result<Option<T>> {
        Ok(self.db.setting(name)?)
    }

    fn required_setting<T: Clone + DeserializeOwned>(&self, name: Setting<T>) -> Result<T> {
        self.setting(name.clone())?.ok_or_else(|| Error::Damaged(format!("the {name} is missing")))
    }

    /// Keeps one.
    pub fn set_setting<T: Serialize>(&self, name: Setting<T>, value: &T) -> Result<()> {
        Ok(self.db.set_setting(name, value)?)
    }
}
